# The web API

## On the SDK

The API could have been a second front end inside the gateway shard. That saves a TLS hop, but puts JSON parsing on the
order path's thread and needs a second copy of the session logic. It is instead a client of the binary protocol,
at first over loopback and now [through memory](#latency-at-10000-calls-a-second).

## Reads that must not be stale (P4)

- Fill history is fed by a follower, so it lags the acknowledgment. `userTrades` first takes the position of a
  linearizable read, then waits for the feed's progress marker to pass it.
- Depth updates are differences between top-200 snapshots. A REST snapshot taken between two of them would be wrong for
  ever at any level that changed and changed back. So each REST snapshot is also published into the stream.

## Listen keys

First version: random, in memory, one hour, as Binance has them. The first upgrade under CCXT showed the flaw: an
upgrade restarts the gateways, and CCXT reconnects with the key that it has cached for 20 minutes, which the new process
would not know. They now derive from the API key. They no longer expire, which the docs state.

## Wrong guesses about CCXT

- Its `agent` option does not reach the HTTP client in 4.5.92. The authority has to come from `NODE_EXTRA_CA_CERTS`.
- WebSocket orders carry `returnRateLimits`, which the strict parameter check refused.

## Latency at 10,000 calls a second

The target is a p99 within 2 ms of the binary protocol's, which should itself move by under 10%.

### Measuring it

A Node.js tool first gave p99 of 7.2 to 18.9 ms in three runs at 327839d, of which only 2 to 9 of 15 s overlapped the
binary load. It is gone: `web_orders_per_s` makes the bench offer the web load, in 5 s phases that alternate with phases
without it, so that steal and checkpoints fall on both alike. The first version of that sent one call for each turn of its
event loop and fell 160 s behind on a busy machine; it now sends all that are due.

Its first full run broke P2 19 times. Calls that waited for a key's login, or for the market list, were dependents of one
`CompletableFuture`, and those run last-in first-out. Each key's calls now start in order.

### Runs

One run each, in order, on the reference load. Latencies are in ms. The rows differ in more than the web API, so only
rows 4 and 5 are close to a comparison of one change.

| | Web API | Placement; gateways | REST p50 / p99 | Binary p99 without / with | Web threads' CPU |
| --- | --- | --- | --- | --- | --- |
| 1 | As reviewed: 2 threads for connections, 1 for sessions, loopback TLS | Spinning, no pinning; 4 | 6.8 / 47 | 8.4 / 109 | |
| 2 | Authentication moved to the connections' threads, with a cached HMAC; public data on its own thread | No CPU was granted; 4 | 5.5 / 27 | 8.8 / 32 | 3.0 cores |
| 3 | Links through memory, 1 thread for connections | About 25 of 29 CPUs claimed; 4 | The generator fell 30 s behind | | |
| 4 | The same, with the web rate raised in steps | About 20 claimed; 3 | 1.6 / 8.9 | 2.9 / 3.2 | 0.7 cores |
| 5 | Sessions on the connections' thread; it and the generator's poll on CPUs of their own | About 24 claimed; 3 | 0.65 / 2.3 | 2.4 / 2.5 | 3 polling |

Rows 2 and 3 had 3 million resting orders. Row 1 had 66 s of steal, row 4 had 27 s, and row 5 had 2 s.

Row 5 meets the target, and is the only run that shows both halves of it. Two later ones:

- The same command with 51 s of steal: REST p99 8.0 ms, WebSocket 7.6 ms, and the binary protocol 7.4 ms with the web load
  and 14.1 ms without, which says nothing about a change of 10%.
- The default 4 gateways and 4 workers on all 32 CPUs, at 553a99d, with about 21 s of steal: the binary p99 of single
  seconds was 15 to 180 ms, in the phases without web load too. The load threads used 5.7 CPUs of 8, so some had
  apparently lost their claims, while the web loops, which keep a CPU for 10 s of idleness, used 3.2. The run reached its
  time limit in the final reads, so it has no web figures and no promise check. Ranking the web loops' requests below the
  load threads' was not tried.

### What the profile showed

- At 1,500 calls a second on one gateway, a call cost 266 µs on the connections' threads and 195 µs on the sessions'.
  System calls were about a third, and no other method above 4%. Similar parsing, futures and formatting take 3 µs in a warm
  loop, so the cost was wake-ups and cold caches, not JSON or HMAC, which had been the suspects. Removing threads was the fix.
- Over loopback each call also cost a shard a read and two writes, which is what moved the binary p99.
- In row 4 the tail was the wait for a shared CPU at each of six wake-ups: the generator's send lag alone had a p99 of
  2.7 ms.
- `-XX:PerMethodTrapLimit=0` was suspected, because lambdas were allocated through the runtime. The warm loop took 2.2 to
  2.7 µs with it and 2.8 to 3.1 µs without, so it stays.
- A cold web API is slow. In row 5's first 15 s, at 1,000 calls a second, p99 was 1.2 s, most of it (0.9 s) the lag of the
  equally cold generator. Row 3 never recovered from a cold start at the full rate on about four shared CPUs.

### The default topology

[CPU placement](cpu-placement.md#more-busy-threads-than-cpus) now ranks the web threads last. Six runs on a second 32-core
machine then had one generator thread, with the same rank as the gateways' web threads. Three of them also had an
unrelated change to the load threads. In ms:

| Steal (s) | Binary p99 without / with | REST p50 / p99 | Generator's send lag, p99 |
| --- | --- | --- | --- |
| 1.3 | 1.69 / 1.74 | 1.06 / 3.9 | 1.0 |
| 1.6 (changed) | 1.94 / 2.13 | 1.6 / 24 | 15 |
| 5.5 (changed) | 2.06 / 2.40 | 1.8 / 21 | 12 |
| 5.6 | 1.90 / 1.98 | 1.5 / 20 | 12 |
| 33 (changed) | 3.7 / 4.4 | 5.2 / 43 | 27 |
| 194 | 7.3 / 9.7 | 1,221 / 2,540 | 2,507 |

The binary fault was gone, and the generator was the limit: it costs 80 to 140 µs a call. It now has two threads, which
rank above the gateways' web threads. One run of that (725b254) on the first machine, while builds saturated three of its eight
unclaimed CPUs: no web thread got a CPU, the binary p99 was 2.1 without and 3.2 with the web load, and the REST p99 was 67
with a send lag of 34. Background threads take 2.5 CPUs and the web load 2.1, so the target needs all eight.

A call costs a gateway about 145 µs at 2,500 a second. The profile is flat: system calls are 19%, TLS 9%, and parsing and
formatting JSON 7%. Four settings ran side by side on 7 CPUs each; the web threads' CPUs at 5,000 calls a second, in two
phases:

| JVM options | CPUs |
| --- | --- |
| The launcher's | 0.74, 0.59 |
| Transparent huge pages, which reach only the code cache here | 0.72, 0.74 |
| The default trap limits | 0.72, 0.73 |
| Serial collector with a 16 MiB young generation, and huge pages | 0.58, 0.70 |

So page walks, unpruned code and allocation into cold memory were wrong guesses, or are each too small to see.

### Warm-up

A gateway had no warm-up to extend. It now sends itself one call of each kind with a wrong signature before it reports
ready. A client's first calls on a busy machine, in ms, over six and four gateway starts:

| | TLS handshake | First order, with its login | WebSocket upgrade, with 40 ms of the client's | First WebSocket call |
| --- | --- | --- | --- | --- |
| Before | 34-53 | 67-154 | 59-117 | 22-34 |
| After | 6-11 | 39-49 | 44-46 | 10-21 |

That only loads classes. Compiling the path takes 8 s of CPU time and thousands of orders, which would need a simulated
exchange inside the gateway, and would be spent at each restart of an upgrade, with or without web clients. The bench's
first phase still has a p99 near 1 s, three quarters of it the send lag of its own cold thread. Untimed orders before the
start broke the checker's comparison with the feed, which starts later, and were removed.

### Not done

- A shard of its own for the web API would add links to every operator, and a witness.
- A cancel also reads its order, for the fields of the reply. A cache would save 5,000 reads a second, but could miss an
  amend acknowledged at another gateway (P4).

## Depth that never arrived

A subscriber with over 64 KiB queued skips snapshots. The count included frames that had not been flushed yet, and all of a
subscriber's markets are due together, so with more than about ten markets of 200 levels the rest were skipped. Found while
sizing the in-memory links; `FeedTest` failed before the fix.

## The default topology on an idle machine

Six runs of 725b254 and db708d8, with the web load in every second phase. The web p99 was 4.8 to 6.0 ms in five of them and
8.9 ms in one with heavy steal, against 1.9 to 2.5 ms for the binary protocol, so the limit of 2 ms more was missed in all.
The binary p99 moved by -13 to +15%. The generator's lag was 0.3 to 0.7 ms, so the rest is probably the web threads, which wait for
the six CPUs that 25 polling threads and the disk leave. The one earlier run that met the line had three gateways and three
workers, and so a CPU for each web thread.

## Subscribers that delay others' calls

Every socket's writes ran on the thread that carries orders. One run of each case on a loaded machine, old and new side by
side: a second account reads its balance every 10 ms for 10 s, while one client holds 1,000 sockets. Latencies are in ms.

| Sockets | Build | p50 / p99 without them | With them |
| --- | --- | --- | --- |
| User data of a key that sends 900 orders a second | 864b79d | 6.1 / 19 | 80 / 1,405 |
| | 16 streams a key, and a budget for copies | 4.8 / 11 | 4.5 / 17 |
| 11 market streams each, at 120 trades a second | The same | 5.9 / 14 | 211 / 885 |
| | Stream connections on their own thread | 5.8 / 16 | 8.1 / 33 |

A count alone would still let a key multiply a mass cancel by 16, hence the budget. A budget for market streams would close
ordinary subscribers in a busy market, hence the thread. A connection moves at its upgrade, chosen by its path: moving it at its
first subscription would have to carry pending replies across threads.

## Binance's SDK

- Depth events start their range at the previous event's `u`. A snapshot is always a state that the stream has had, so the next
  event then satisfies `U <= lastUpdateId <= u`.
- The SDK percent-encodes the values that it signs over WebSocket, and the release signed them plain. Both are accepted.
- Both clients now send stops to `algoOrder`, and CCXT refuses them unless `orderTypes` lists them.
- A leverage for each account would be a new margin rule. Refusing the call stops most bots, and echoing it would be false, so the
  reply gives the leverage in force.

## A second profile of a call

At 2,500 calls a second on each of two gateways, on a loaded machine, a call cost the web thread 136 to 163 µs. Of 868 CPU samples,
system calls were 21%, TLS 4%, JSON 9%, parsing the order 6%, formatting it 4% and the account feed 4%. Outside system calls no
method had over 2.1%.

The one removable part was the account feed of keys without a user data stream. Side by side, two windows of 10 s took 0.74 and 0.68 CPUs
with it and 0.68 and 0.66 without. That 3 to 8% was not taken: the feed also describes a cancelled order that has no client order id.

## A CPU for each web thread

A third profile, of 14,000 samples at 157 µs a call, was as flat as the others. In a repeat of it, the kernel took 27%, Netty 22%, TLS 6%, Jackson 5% and
futures 4%, and under 1% ran in first-tier code. Three guesses were wrong:

- A cancel's read precedes it on the link, so it might have overtaken it and been repeated. A gateway counted 12,717 reads for about
  12,500 cancels: both join one batch.
- A build without the two task hops of a reply, the HTTP handlers of an upgraded connection, the second signed text of a WebSocket
  call and the fill events that nobody takes ran beside the unchanged one. A call took 166, 167 and 169 µs against 171, 174 and 173.
  Some of that work is needed, so the 3% is an upper bound, and it was not taken.
- A scheduler slice of 100 µs for the web threads, switched on late in the first run below, raised the REST p99 from 1 s to 2 to 5 s.

What decides the tail is whether the threads have CPUs. On an idle machine with 32, in ms:

| Gateways; load threads | Web threads with a CPU, in gateways and generator | Binary p99 without / with | REST p50 / p99 | Web send lag, p99 | Steal (s) |
| --- | --- | --- | --- | --- | --- |
| 4; 8, the former default | 0 of 4, 1 of 2 | 2.38 / 2.62 | 7.5 / 983 | 946 | 2.2 |
| 3; 6 | All | 2.80 / 2.69 | 0.81 / 3.04 | 0.79 | 2.5 |
| 3; 4 | All | 2.70 / 2.99, with a send lag of 1.3 | 0.82 / 2.06 | 0.66 | 1.5 |
| 3; 6 | All | 1.24 / 1.42 | 0.75 / 1.85 | 0.83 | 0.2 |
| 3; 6 | All | 1.27 / 1.34 | 0.74 / 1.77 | 0.72 | 0.2 |

In the first row 25 CPUs belong to the order path and its load, and the threads on the six shared CPUs waited longer than they ran.
It is far worse than 0.1.0's 5.4 ms, but mostly measures the generator; the gateways' own share was not separated. The bench now
gives up one shard and one load thread for each sender of web calls, as it does for a further operator. So the whole gain comes from the sizing of the run, and
none from the servers. It has a price: the binary p99 without web load was 1.24 to 1.27 ms in quiet runs, where other quiet runs with
eight shards had about 1.0.

## CPU time of a call

At 2,500 calls a second on a shared CPU, a call cost a web thread about 170 µs. On shared CPUs that are busy, the web p99 was tens of milliseconds.
