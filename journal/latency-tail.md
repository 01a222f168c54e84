# The tail of the acknowledgment latency

**Problem.** The reference p99 misses 0.9 of Aeron's, the full feed misses 5 ms, and `storm.toml` misses its bounds.
This search continues [the slowest log](slowest-log.md). **It found the causes, and no change that lowers the p99.**

A temporary build traced an eighth of the requests through every process, and a script drew new settings every 250 ms.
The runs used two idle machines with 32 EPYC CPUs: the first with cf74ca9e, the second with 87ec8844 or a close successor.
They had a warm-up of 15 s and 2 million orders, unless stated. Steal covers the measured seconds.
A run's totals mix all its settings, so they are no figures of a release.

## Where the time goes

Means in µs, at full size for 90 s with two checkpoints and 15 s of steal. The engines run beside the syncs, so their row is no term of the sum.

| Stage | All requests | Slowest 1% |
| --- | --- | --- |
| Scheduled time to the gateway | 38 | 79 |
| Gateway to the leader's append | 70 | 236 |
| Append to the first, second and third disk | 520, 648, 776 | 2,549, 3,024, 3,452 |
| Append to a majority's hash | 185 | 474 |
| The later of those two to verified | 52 | 55 |
| Verified to the gateway's release | 58 | 142 |
| Release to the client's read | 52 | 160 |
| Total | 1,050 | 4,242 |

**The disk is 81% of the tail, and all three logs are late together.** A release at the second disk would save about 430 µs of 4,242. The gateways held only 150 frames for their own sync.
With 1.4 s of steal in 35 s, the third disk was 1,513 µs of 2,434.

Other I/O is not the main cause. In one run, 75% of the requests had no other block request within 0.4 ms of their append. Their p99 was 2.43 ms, against 2.47 for all.
The host's disk slows down as more virtual CPUs are busy. Three writers in C, with times in µs until all three logs cover a random instant:

| Polling CPUs beside them | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| 0 | 380 | 637 | 814 |
| 16 | 390 | 711 | 957 |
| 22 | 398 | 732 | 1,037 |
| 27 | 405 | 791 | 1,252 |
| 31 | 445 | 1,154 | 2,497 |

A reference run keeps about 30 CPUs busy, and Aeron polls on about 18. Fewer threads shorten the disk's tail, but then the bursts saturate the socket threads.
These rows are in the order of their runs. The order p99 is in ms, and the other columns are means in µs near it.

| Machine | Trading shards, load threads | Steal, s | Order p99 | Third disk | Client to gateway and back | Share from bursts |
| --- | --- | --- | --- | --- | --- | --- |
| First | 8, 8 | 30 | 7.58 | Not comparable: the leader stopped waiting | 2,585 | 23% |
| | Aeron | 1 | 1.71 | | | |
| | 8, 8, at full size | 15 | 3.39 | 2,857 | 188 | 21% |
| | 6, 6 | 0.5 | 1.68 | 664 | 660 | 77% |
| | Aeron | 0 | 1.23 | | | |
| | 8, 8 | 1.4 | 1.86 | 1,224 | 308 | 39% |
| Second | Aeron | 0 | 1.50 | | | |
| | 6, 8, without a writer's delay | 1.2 | 2.56 | | | |
| | 8, 8, likewise | 5.9 | 2.44 | | | |
| | Aeron | 0 | 1.82 | | | |
| | 8, 8 and an archive, likewise | 0.3 | 2.06 | | | |
| | 6, 6 and five operators, likewise | 0.1 | 1.95 | | | |

With the default topology and little steal, the p99 was 1.3 to 1.6 times that of the neighboring Aeron runs.

## What gained nothing

Times are in µs, from the default topology. "Typical" is the median p99 of the periods.

| Change | p50 | Typical p99 | Note |
| --- | --- | --- | --- |
| A log writer sleeps 0, 50, 100 or 160 µs after each sync | 876, 1,081, 1,067, 1,011 | 1,757, 1,893, 2,052, 1,901 | I expected the sleep to replace the wait for another log's flush, and so to save 100 µs. A sync took 308, 364, 318 and 284. The C program agreed |
| 60 `PAUSE` instructions between idle polls | 868 to 867 | 1,606 to 1,705 | Meant for the sibling hyperthread |
| Idle engines sleep 50 µs | 1,018 to 1,032 | 1,967 to 1,792 | With six shards, 2,508 to 2,630 |
| A shard writes at least 3 answers in a cycle, not 8 | 879 to 862 | 1,619 to 1,683 | |

## The full feed

An event passes three or four blocking threads on the seven unclaimed CPUs, which are about 75% busy. Feeds take 3.2 CPUs of them, the compilers 0.5, and the registry's calls about 0.4.
At full size, the p99 since the verification was 3.6 ms at the operator's write, 5.2 at the first gateway and 6.5 behind a relay. Subscribers measured 18 ms, so most of the tail is the generator's.
With eleven unclaimed CPUs they measured 3.1 ms, and with nine 5.4.

| The feed's p99 in ms, by the operator's send interval | 1 ms | 2 ms | 3 ms |
| --- | --- | --- | --- |
| Normal priority, seven unclaimed CPUs | 16.0 | 37.0 | 9.3 |
| `SCHED_FIFO` for the feed threads of servers and generator | **2.7** | 3.5 | 9.4 |
| Normal priority, nine unclaimed CPUs | 5.4 | 5.4 | 5.8 |
| `SCHED_FIFO` | **3.2** | 3.0 | 4.1 |

An interval of 0.5 ms was worse than 1 ms: 26.8 against 11.4. At full size, `SCHED_FIFO` in the servers alone took the typical p99 from 7.2 to 3.2 ms, and left the overall one at 18.
In the generator alone it took the overall one from 27 to 8.6 ms. Each of those pairs averages over the other's two settings.

**Real-time priority meets the bound, and was not adopted.** With it in the servers, the orders' p99 was 6 to 14% higher in four runs of six, equal in one and 4% lower in one.
At a million messages a second the feeds need five CPUs, and could then starve snapshots and collectors. That was not measured.

## Retail flow

With 30% of the flow from makers, the p99 was 6.5 ms, at 0.2 s of steal. Bursts held 92% of that tail. Of its 6,530 µs, 1,514 lay before the gateway's read and 2,812 after its release,
and 718 in the disks. Shards and load threads each had about 60 duty cycles a second above 300 µs, against 3 or 4 on the reference flow. Nearly every request is then a read and a write
of its own on each side, so the remedy is more socket threads, for which one machine has no CPUs.

## Reconnect storms

In a shortened `storm.toml`, with a snapshot and 0.7 s of steal, 32,000 sessions were back after 12.6 s. The unaffected p99 was 193 ms, and orders were cancelled after 1.1 s.
The limit is the wait for the unclaimed CPUs. The mean numbers of running and waiting threads were:

| Threads | Running | Waiting |
| --- | --- | --- |
| Handshakes | 1.1 | 7.5 |
| Optimizing compilers | 0.9 | 5.2 |
| Feed shards, which accept and authenticate every connection | 0.5 | 3.1 |

A profile on a loaded machine had 57% of the handshake threads' time in BoringSSL and 13% in the kernel, and no Java method of theirs above 1%. So no small change cuts the cost of a login.
In the clients' threads, 22% went to the timers of offline sessions with pending reads. Higher priority for the feed shards during a storm was not tried.

## Order ports on a small host

On hosts with 8 CPUs and 54 shards, status frames alone made both order ports of every operator poll, and the leader's engine got no CPU of its own.
A port now polls only on the leader, and gives way to the consensus and engine threads (87ec8844). On separate machines the p99 at 1,000,000/s was then 46 ms, and the highest rate
1.53 million a second against 1.33. Those are single runs, and other changes lie between them.
