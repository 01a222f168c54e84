# Web streams, and the web API's memory

## Problem
2,500 anonymous subscribers of a market with 500 trades/s ended a gateway of 2dc7f208 with `OutOfMemoryError`, 30 s after the trades began. Binary clients were refused
from about 10 s on. The thread of the public streams queued one task for each event and subscriber, and the limit of 1 MiB for each connection counted a write only after that queue.
An earlier study found 7.3 million such tasks on the heap, and these limits of the one thread that ran them:

| Load on 2dc7f208 | Deliveries/s | µs each | Delay |
| --- | --- | --- | --- |
| 100 subscribers of 1,500 trades/s | 150,000 | 6 | p99 21 ms |
| 300 of them | 290,000 of 450,000 | 3.4 | Keeps growing |
| 10,000 of depth and `bookTicker` | 200,000 | 5 | Median 2 s |
| 1,000 of depth, while one client polls REST depth 900 times a second | 175,000 in place of 10,000 | | Over 1 s |

Netty's pipeline took 72% of that thread, the kernel 19% and TLS 7%. Reading the code showed more memory without a common bound: replies that wait behind an earlier pipelined call,
parsed calls, fragments of a request that each retain a whole read, the HTTP decoder's line buffer, and up to 4 MiB for each socket in the kernel.

## The memory budget
| Option | Verdict |
| --- | --- |
| Lower limits for each connection | No. 15,000 connections would get 45 KB each, and a list of open orders has up to 100 MB |
| Refuse whoever asks when the budget is full | No. The client that fills it would refuse everybody's orders |
| Close the largest holder | Not alone. Many small connections that do not read would deny a long reply to one that does |
| Close stalled readers, then the largest; 16 KiB of each connection are outside the budget | Chosen. A connection with one order at a time touches no shared counter, and cannot be refused |

An evicted connection frees its bytes later, on its own thread, and its pending calls only when they end. So eviction starts at six eighths of the limit, and the last eighth is for small holders.
A call is charged 2 KiB and 20 times its length, which is an estimate from the objects of a request with thousands of short parameters. It was not measured.

A reply goes to the TLS handler in slices of 64 KiB. That avoids two copies of a long one, and shows its progress, which the idle timeout needed: it had cut off a download of over 60 s.
`TCP_NOTSENT_LOWAT` keeps the kernel's queue at 128 KiB. The first version forwarded one slice for each 256 messages, because only then came a flush, and so could close a fast reader in a burst.

## Streams
| Option | Verdict |
| --- | --- |
| Copy each tick's events into every connection's queue | No. A network hiccup of 1 s at 6 million deliveries/s would fill the budget |
| A ring of fixed size for each stream | No. There can be tens of thousands of streams, and the busiest needs megabytes in a crash |
| Rings of segments, of which the oldest of all is dropped | Chosen. Nothing is overwritten, so readers need no lock, and a cursor retains nothing |
| A second ring for the combined format | No. The wrapper has the name as the client spelled it, so clients could multiply the rings. The reader wraps while it copies |
| A tick of 100 ms | No. It would delay every event at a quiet gateway. The tick is four times the duration of the visits, from 5 to 80 ms |

A REST snapshot used to be published, so that the next update applied to it. Now an update has each level that differed in any state since the previous one, which has the same effect.
Each snapshot is still a linearizable read, and only its JSON is cached. With the polling client above, subscribers got 9.4 to 9.7 events/s.

`aggTrade` joins trades as Binance's futures do: one price and taker side within 100 ms. Only consecutive ones are joined, so that `f` to `l` is exact. The history's `aggTrades` still lists single trades.

## Measurements
An idle 32-core virtual machine, with 10,000 subscribers of one trade stream over loopback and TLS. The gateway had 3 cores and **two** stream threads, and also took 4,000 unbatched binary orders a second,
which cost it 0.9 cores. The delay is from the trade's log time to the subscriber. Three runs, alternated with the baseline; the ranges cover all intervals of 3 s.

| Deliveries/s | Gateway's cores | Median delay, ms | p99, ms | Orders' p99, ms; none refused |
| --- | --- | --- | --- | --- |
| 0 | 0.9 to 1.0 | | | 6.1 to 8.2 |
| 3 million | 2.6 to 2.8 | 65 to 93 | 158 to 294 | 6.3 to 8.5 |
| 6 million | 2.6 to 2.7 | 67 to 88 | 163 to 303 | 5.4 to 6.7 |
| 9 million | 2.6 to 2.8 | 80 to 154 | 206 to 432 | 5.9 to 6.5 |
| 9 million, stream threads at nice 10 | 2.6 to 2.7 | 73 to 118 | 173 to 286 | 5.0 to 5.8 |
| 18 million, the same | 2.6 to 2.7 | 232 to 331 | 616 to 1,409 | 5.3 to 6.5 |

No subscriber was closed, and trade ids ascended. The baseline is plain Netty on two threads, which writes one prepared buffer to all subscribers every 100 ms. It used 2.0 cores and could not keep that tick either:
it delivered 2.6 to 3.2 of 3 million/s, 4.8 to 5.5 of 6, and 6.6 to 8.1 of 9. Its p99 was 111 to 168 ms, counted from the start of a tick, so without an event's wait for it.

**Where the time goes.** A write costs about 19 µs whatever it carries, and an event in it under 0.1 µs. The kernel takes 52%, about half of that for the loopback's receiving side, and TLS 16%. The rest is spread thinly over
Netty's and this code's objects, which are out of the cache at each visit. So two threads need over 100 ms to visit 10,000 connections, and that, not the number of events, sets the delay.
The limit for a visit of all in 90 ms is 2.1 cores, of which the kernel and TLS alone need 1.4.

Leaving a core to the orders was therefore the wrong guess. There is now a thread for each core, up to 8, at nice 5.
**That was not measured on an idle machine.** On 3 cores it gives the visits 2.1 to 2.8 cores
in place of 1.8, which by calculation takes them to 70 to 90 ms. A run beside a full test suite showed three threads using 2.25 cores and two using 1.8, and no usable delay.

## Conflated depth on the market data connection
The binary protocol's conflated depth shares the trading connection. The commit "Try conflated depth on the SDK's market data connection" moved it to the SDK's second connection, and so to the feed shard, and the next commit took that back.
5,000 sessions logged in at 700 a second and took 20 levels every 100 ms, beside 4,000 orders/s, at a gateway with three shards on 4 cores. Three runs each, alternated:

| Connection | Each trading shard, cores | Feed shard | Orders' p99 after the logins, ms | Snapshots/s | Logins' p99, ms |
| --- | --- | --- | --- | --- | --- |
| Trading | 0.64 to 0.72 | 0.03 to 0.04 | 5.9, 5.9, 18.3 | 50,000 | 294 to 458 |
| Market data | 0.24 to 0.25 | 0.71 to 0.82 | 9.3, 11.4, 16.2 | 44,600 to 47,300 | 1,495 to 4,334, with disconnects in one run |

The trading shards' load fell, but their orders gained nothing, because depth already waits for them to be idle. The one feed shard also authenticates every connection, so logins became five to fifteen times slower,
which would hurt most after the loss of a gateway. The move needs more feed shards, or logins on a thread of their own.

## Independent test (model-labelled)
A model that wrote none of this code tested real processes: three operators, three registry replicas and two gateways with heaps of 2 GB. They had five cores, which a full test suite shared, so the delays are only comparable within a run.
Both gateways took 500 binary orders a second, and only one was flooded, so the other is the control.

**Floods that fill the budget caused no refusals.** In 150 s the flooded gateway refused 909 orders as `OVERLOADED` and the control 833, nearly all in the same intervals and some before the flood. The starved cluster caused them.
An earlier run with a heap of 512 MB had refused 3 to 7% for 40 s, and had no control. It was not repeated with that heap.

**Floods of refused calls did.** One TLS record holds 2,700 empty frames. Each was parsed, refused and answered before the connection's pause took effect, and a ping had no limit at all. An unchecked `apiKey` also moved such a connection to any call thread, without an input budget.
The budget bounds live bytes and not the allocation rate, so the collector stalled the shards for up to 1 s. With 200 such connections, three runs each, alternated:

| Build | Allocation stalls | Binary orders refused; none at the control | Slowest keyed call |
| --- | --- | --- | --- |
| Before | 28 to 192 in a run | 979, 172, 0 | 6, 9, 20 s |
| With `OverheadLimiter`, and an input budget from the move on | 0 | 0 | 0.5, 0.7, 0.9 s |

Longer pauses were rejected, because each new connection's first read would still be free. Closing makes the sender pay for a handshake, and those are limited.
With about 150 reconnections a second, one run had no stall or refusal, and keyed calls took a median of 66 ms, against 86 ms before the flood. `InputFloodTest` covers the fix.
Input that gets no reply, such as pongs and fragments, is still not paced on the handshake and stream threads. At 24 to 40 MB/s of it, keyed calls took up to 0.6 s.

| Checked on the build before that fix, unless noted | Result |
| --- | --- |
| 24,000 trades, against a slow reader and 1,212 cycles of subscribe and unsubscribe | No gap, duplicate or reordering |
| 12,965 `aggTrade` events, 5,967 of them joined | Each equals its trades, and they are contiguous |
| Local books from a snapshot and events, while a client polls depth | 538 equal a full snapshot and 1,144 equal `depth20`; none differs |
| A reader that stops while its ring of 4 MB wraps, after the fix | An exact prefix, then the close reason |
| Eight keys of one account on shared connections: 1,940 pipelined groups, 5,564 WebSocket pairs, 488 reads through another key, 193 concurrent retries, 1,103 resets at the first call. About half of it after the fix, during 833 evictions | No wrong order, stale read or second execution. One connection with 16 pending calls was evicted with its reason, as the largest holder of a 32 MB budget |
| A limit of 50 requests a second, with eight keys for 5 s | 298 accepted |
| Revocation of four keys | No later call succeeded, and their streams closed. The first two calls got 503, and the rest 401 |
| Balance proofs, when the registry's leader is killed, stopped or paused just after it serves a new epoch; six times | The same epoch again after 1.2 to 3.8 s; no 404 and no earlier epoch |
