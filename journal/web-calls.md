# Web calls with many keys

## The problem

A load driver with one key and one connection for each user showed these faults in 2dc7f208. Profiles gave the causes.

| Traffic | Result | Cause |
| --- | --- | --- |
| 2,000 keys, 1,000 orders/s, default settings | 590 to 810/s served, after 0.6 to 2.4 s | Beyond `max_sessions`, each login sorted all sessions |
| 600 logins/s, raised limits | 9 s behind at 10,000 keys | An account's first login scanned all accounts: 61% of the thread |
| 3,200 keys place 2.5 million orders | A full heap | Caches of up to 756 KB for each key |
| 15,000 idle keys | 46% of the thread | The SDK visited each session every 50 ms |
| Any | At most 9,400 to 10,900 orders/s | All sessions ran on one thread and one shard |
| 480 TLS handshakes/s | The others' p99 rose from 6 to 19 ms | Each took 0.7 ms of that thread |
| One key polls `v2/account` within its rate limit | 1.5 cores | A reply of 67 KB counted as one read |

## Decisions

- **Eviction.** `AccountTable` keeps the sessions in sets in the order of their use, and by owner. It looks at no more than 32 to choose one. The old rule chose among the idle keys
  of the largest owner; the new one checks only that owner's oldest key, and then takes the least recently used of all.
- **Caches.** Closed orders, cancels and placed orders are rings of bytes, one of each for a thread, which together take a sixth of the memory budget and at most 128 MiB. A busy account now
  displaces the entries of others. That is safe, because a read answers in place of each. Reserving the bytes at the start was tried first: it took them from connections on an idle gateway.
- **Timers.** A quiet session tells its group when its next heartbeat is due, and the group skips it until then. A timer wheel would have changed the times at which timers run, and so every simulator seed.
  A key without a user data stream has no timer for one.
- **Threads.** A key belongs to a thread by a hash of its id, because its owner is unknown before the login. So the owner's budgets are shared between threads, and each thread evicts within its own part of
  `max_sessions`. A connection starts on a handshake thread and moves to the thread of the first key that it names.
- **Replies.** An owner's reads share a limit of bytes. Reads of one order are exempt, because they resolve unknown outcomes.
- **Cancels.** A result lacks the order's terms, so each cancel made a read: 7% of the samples of the web and shard threads. The terms in the result would lengthen every client's results, or need a new output of the engine.
  The gateway's copy of the placed order alone is wrong after an amend elsewhere. But the account's feed delivers the order's last event anyway, which lacks only the creation time and the self-trade mode, and those never change.
  The reply now waits up to about 10 ms for that event, and then reads. An order that was placed elsewhere is still read at once.

## Measurements

One gateway with three shards on 4 cores of a 32-core AMD EPYC, a 2 GiB heap and no polling, in front of a cluster of 2dc7f208. Each user alternates a REST order and its cancel, and each reply is checked.
Three such setups ran side by side on separate cores, and the builds of each alternated. Each cell has all three runs. Steal was at most 0.03 cores.

10,000 keys, with 30,000 calls/s offered for 7 s after 15 s of warm-up:

| Build | Served a second | The gateway's µs for each | Cores when idle |
| --- | --- | --- | --- |
| Plain Netty with TLS and a fixed reply, on one thread | 24,392; 30,638; 27,795 | 43; 33; 36 | |
| 2dc7f208, raised limits | 10,026; 10,401; 9,633 | 152; 139; 155 | 0.27; 0.28; 0.26 |
| With the eviction, caches and timers above (067965d2) | 9,464; 12,316; 9,624 | 142; 111; 143 | 0.20; 0.18; 0.20 |
| And three call threads, default settings | 27,626; 26,225; 25,470 | 137; 143; 144 | 0.24; 0.26; 0.27 |
| And cancels without a read | 27,155; 30,514; 26,864 | 133; 116; 131 | 0.25; 0.25; 0.29 |

No call failed. Every build was saturated, the last with a median of 47 to 254 ms. The idle call threads took 0.10 to 0.11 cores before, and at most 0.04 after; the shards take the rest.

With default settings, on 3 cores:

| Load | 2dc7f208 | Now |
| --- | --- | --- |
| 2,000 keys, 1,000/s: served | 641; 161; 513 | 1,000 in each |
| Its p99 | 4.2 to 6.4 s | 8 to 12 ms |
| 15,000 keys, 7,500/s | Not run | All served; median 3.7 to 4.7 ms; p99 14 to 33 ms |
| Their memory, for each key | | 26 KB, which is the whole live heap divided by the keys; and 10 to 11 KB outside the heap |

The limit on reply bytes and the handshake threads have tests, and no measurement of their own. The latency of a cancel with and without the read was not compared below saturation.

## Where the time goes

The aim was 30,000 calls/s on 4 cores, at 2.5 times the baseline's CPU. The rate was reached in one run of three, and the CPU is 3.1 to 3.7 times the baseline's. The baseline is the limit: 4 cores could serve about 110,000/s.

The call threads take 92 to 109 µs for a call, and the shards, the collector and the compiler the other 24. A profile of a call thread with 1,500 keys is flat: kernel 20%, Netty's pipeline 20%, the web API 19%, the SDK 9%, TLS 8%,
futures 6%, the query string 4%, JSON 4% and HMAC 2%. Its leaves are mostly the first access to one of a key's or a connection's many small objects, which suggests cache misses; no counter has confirmed that.
The next step is therefore fewer objects on a call's path: one handler in place of the whole pipeline, and one object for a call in place of its chain of futures.
