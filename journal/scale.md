# From one machine to a thousand

[docs/scale.md](../docs/scale.md) has the hardware and the figures. This file says what bound each size, and what went wrong.

## 21 machines (185a3f1, 66c404c)

The first distributed run worked unchanged. The expected limits, the leader's fan-out and snapshot transfer, did not appear:
the leader sent 38 MB/s, and a snapshot of 2.6 GB of state is 440 MB. Three idle machines ran the simulator meanwhile, which
may have added steal.

| Rate | p99 | Leader sent | Feed follower sent | One gateway sent |
| --- | --- | --- | --- | --- |
| 200,000/s | 49 ms | 38 MB/s | 68 MB/s | 57 MB/s |
| 300,000/s | 70 ms | 54 MB/s | 96 MB/s | 81 MB/s |
| 400,000/s | 121 ms | 69 MB/s | 125 MB/s | 104 MB/s |
| 600,000/s | 1,696 ms | 100 MB/s | 160 MB/s | 140-155 MB/s |
| 800,000/s | 752,000/s acknowledged | 125 MB/s | Links closed | Clients reconnect |

**Bottleneck: feed bytes**, 2.7 million delivered events a second at the reference load.

The fault run found two defects.

- `upgrade start --hosts` took about 85 s, because it preallocated each green log on the administrator's machine. A remote
  operator now fills its own log.
- Every client of a dead gateway moved to the next one in its list. That gateway did all 10,000 handshakes, and refusals
  lasted 8 s. Later steal of 3.5 cores hit another gateway, its clients moved on, and one gateway sent 100-119 MB/s beside
  one that sent 5 MB/s; the p99 stayed near 1.4 s. Each session now shuffles its fallback order. With that, and 8 gateways
  instead of 4, a gateway loss had a p99 of 67 ms and no refusal. The two causes were not measured apart.

A 1.5 s outage while a follower was isolated looked like a defect. It was not: the third operator had lost power before its
first snapshot was complete and was still replaying, so no two operators could agree on an output hash.

The controller's result of this run was not collected before the machines were released.

## 100 machines, 5 operators (26a146e)

Every check passed, through full disks and a power loss of all five. **Bottleneck: steal.** Two followers lost 1.5-1.8 cores,
and the p99 of the echo chains ranged from 22 to 110 ms. Recovery of the whole cluster took 34 s; on 21 machines a restore
alone took 10-12 s.

The merged `max_ack_gap_ms` was 35 ms for an isolated leader, below the 100 ms election timeout. It is the time in which no
worker received anything, so clock offsets and late deliveries fill a real gap. With 960 workers it was 1.5 ms for a handoff
whose `SEAL` and `COMMIT` were 22 ms apart. The reported gaps are therefore those of the busiest worker.

## 1,000 machines (b3a98b6)

Before the run, the registry's limit of idle connections was raised from the JDK's 200. It then served 960 polling workers
with one core.

**Long run.** The load machines ran the simulator just before, with a 3 GB heap in 4 GiB. That was a mistake: some ran out of
memory and 19 workers missed the start time. So the sums went unchecked, and the checker reported `orderId=16031897`, a sell
at the start price of 8,000 ticks. About 16,094,000 ids were used before time 0 (estimated from the workload), no preloaded
order has that price, and its worker was among the last to open positions. It is the remainder of an opening order whose
counterparties never came. The log was not replayed to confirm this.

**Bottleneck: steal on a gateway's machine.**

| Seconds | Worst one-second p99 | Steal |
| --- | --- | --- |
| 99-113 | 1,311 ms | 2.5 cores on gateway 0; the echo through it had a p99 of 247 ms |
| 545-555 | 524 ms | 2.7 cores on gateway 3 |
| 768-777 | 4,456 ms | 1.7 cores on gateway 1 |

The handoff was aborted at a lag of 52 ms; green's leader lost up to 2.9 cores. Raising the limit beforehand, as the operator
page advises, would probably have avoided it. The abort was noticed too late to announce again under load.

**Handoff run.** After a rolling restart of blue with a limit of 100 ms, and a restart of green's leader, a second run on the
responsive machines completed the handoff with every check.

Not tried: moving a session off a slow gateway, returning sessions to a restarted one, spinning threads, relays.

## Simulator seeds on the load machines

| Commit | Seeds | Failed | Failures |
| --- | --- | --- | --- |
| 185a3f1 | About 3,100 | 6 | Two of P3 and four of P8; all fixed or errors of the simulator |
| b3a98b6 | 91,698 in complete ranges | 29 | All P8 |
| bd807d2 | 107,690, from 300000 | 17 | Below; none of P1-P7, P11 or P12 |

| Seeds at bd807d2 | Failure |
| --- | --- |
| 315959 | Two standby green operators stop with `entry kind=ABORT has no effect`. A rolled-back blue disk, during partitions, replaced committed entries. Green had apparently imported the old ones and so missed `ANNOUNCE`. Blue kept trading |
| 329003 | With a lost disk, the registry does not learn a handoff's outcome within 30 s |
| 344173 | A request has no answer after 6 s (P10) |
| 354900 | A gap of 2,711 ms with an operator's outbound traffic blocked; the limit is 1,000 ms |
| 308664, 309090, 316944, 331062, 338394, 339216, 350712, 362424, 374592, 374658, 394386, 397848, 402150 | A gap of 302-517 ms after a power loss or a torn write; the limit is 300 ms |
