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

## Second attempt

### Gaps with many workers (6d1c95d)

| Definition | Outcome |
| --- | --- |
| The time in which no worker received anything | 1.5 ms for a handoff in which the busiest worker saw 78 ms. Dropped |
| The busiest worker's longest gap | 138 ms without any fault, from that machine's own stalls. Dropped |
| The least gap that all workers had at one time | Not built: one late delivery splits a gap |
| The median over the nine busiest workers, each on its own clock, matched within 100 ms | Chosen. It is never below the first definition |

`GapListTest` required the merged gap to be within 0.5 ms of the union's, with workers of 90 acknowledgments in 5 s. The
median of such workers is not that close, so the test now has busier workers, allows 1 ms, and has cases for clock offsets
and for one worker's stall.

### The false P2 report (6d1c95d)

The guess of the first attempt was right. With the controller and one of three workers on one machine, the old build
reported two unfilled opening orders under P2 and the new build reported none. The final read now knows their acknowledged
terms. They stay out of the ledger, because they fill before the feed is observed. No automatic test covers this: it needs
processes with a fixed start time, which is unreliable on two cores.

### Leaving a slow gateway (552324c, 33415c0)

A client cannot tell a slow gateway from a slow cluster by its own latency, and the protocol has no ping. Options:

| Option | Outcome |
| --- | --- |
| The gateway detects its own stalls and sends `Draining` | Not built: it misses a slow network, and if all gateways are slow their clients circulate |
| Move whenever latency is high | Not built: every busy session would move when the cluster is slow |
| Time new connections to two gateways, and move on one verdict | On one overloaded machine at 800,000/s, about 18 moves a second on each shard raised the p99 of a second from 17-27 ms to 100-1,500 ms. A move replays the feed ahead of the results on the same connection |
| Three verdicts in a row, another host only, then 20 s without a move | Chosen |

With 100 ms added to all that one of five gateways sends, the share of all messages over 100 ms fell from about a fifth to
3.4% (3 operators) and 3.6-5.5% (5 operators) within 2 s. The rest are traders that send too rarely to notice, so the p99
of such a period is still the slow gateway's.

The first rolling restart of five gateways ran the last ones out of file descriptors: a drained session chose at random,
so each gateway passed on more than it had received. A drained session now tries its own first gateway first.

### Feeds (da889c7)

Shards kept whichever follower was ready first. In the soak, which has the old build, the followers sent 56 MB/s and
0.2 MB/s. With the new one they sent 30-45 MB/s each. Two relays cut that to 15 and 6 MB/s.

### 20 machines

Operators and gateways had 4 cores, and workers 2.

- **Rehearsal** of the large run (6d1c95d): every check passed. Failover gap 184 ms, handoff gap 58 ms, catch-up
  1,137,000/s. The p99 was 96 ms, 3.3 times the echo's. **Bottleneck: the seven workers**, whose send lag had a p99 of 41 ms.
- **Faults, 3 operators, first try:** void. One worker, under ZGC, ended its preload 4 s late, and the results of the others
  were collected before they were written. Filling the log's volume had no effect either, because pruned segments were
  being reused. The repeat filled it before the first checkpoint.
- **Faults, 3 and 5 operators** (c0b2c9d): every check passed. In the outages up to 761,000 messages of the busiest makers
  found the SDK's queue full, because one unknown outcome holds back the window. They were never sent, and count as
  unanswered.
- **systemd and relays** (4ed9c47): the units ran unchanged, under a systemd in its own PID namespace with empty targets.
  `docs/deployment.md` lacked `shmem_enabled`, without which ZGC warns and uses small pages. The restarted leader made its
  successor end the epoch early, while the previous snapshot was still being written, so that epoch got no checkpoint. The
  bench had assumed that epoch n ends at n times the epoch length; it now follows the reported ends (51e9f4d).

### 100 machines (c6ed520)

The threads of 8-core servers polled on their own CPUs. That was not compared with `-Dlucerna.cpu.placement=false`.
**Bottlenecks:** steal on the one-core workers at 200,000/s (send lag p99 24 ms of 48), and feed bytes from 400,000/s. With
balanced followers and 8 gateways, 600,000/s had a p99 of 217 ms and no refusal; the first attempt, with 4, had 1,696 ms.

The complete scenario then passed on 103 machines. The leader's power loss was moved behind the handoff, because a restarted
operator would have ended the ten-minute epoch early. The echo's p99 was 56 ms, against 29 ms on nearly the same machines
half an hour before, so only the ratios compare. One green machine showed 0.1 cores of steal while idle and 2.9 under load,
and it won the last election: idle steal is a poor basis for choosing machines.

### The run on 853 machines that did not happen

The plan was 920 machines within a fixed budget of core-hours, with the start of machines billed.

| Step | Assumed | Measured |
| --- | --- | --- |
| Start of 104, 220, 100 and 430 machines | 0.65 s each, plus a minute | 88, 195, 125 and 540 s |
| Copy of the build to 853 machines | 60 s | 118 s |
| Removal of one machine | At once | 19-43 s |

With all machines up, the budget covered 716 s, and the run needed 910 s. Removing single machines was too slow, and
finding that out cost another 108 s of the whole cluster. The 750 added workers were then released unused, which wasted about
300 of the 540 core-hours spent. The mistakes: extrapolating the start time from small clusters, leaving a margin of 4%, and
putting all added workers in one group, which could only be released whole. A complete run needs about 600 core-hours of its
own, in a cluster started at its full size. 54 of the machines also reported missing links.

### Soak (4b2dc9e)

It ran the build from before this attempt's changes, beside the other runs. Nothing grew except the state, the snapshots, the
operators' memory (1.2 times the state's growth, not attributed further) and the registry's old generation, which was never
collected. The reference flow adds 1,700 resting orders a second at first, so a flat state needs another mix. Five workers of
2 cores were too few: their send lag had a p99 of 127 ms, and 2.2 s in the worst ten minutes.

### Merge time

Seconds are now merged in parallel. 84 results of 755 s take 5 s. The gain was not measured apart, nor with 960 results.

## Third attempt: power losses on the later build

Since c6ed520 the CPU placement, the election timeout, the idle loops, the certificates, the catch-up of an empty operator
and the engine had changed. Blue had 8 cores, because placement is off below that, and green had 4. Snapshots shared the
log's volume, so that a power loss dropped their unsynced writes too. Green's files were written beforehand with
`DeploymentBuilder.addGeneration`, so `upgrade start` did not run. Both runs together took 33 core-hours.

### 23 machines (dccb417)

Every check passed, and no operator logged an error.

| Figure | c0b2c9d, 4-core operators | dccb417, 8-core operators |
| --- | --- | --- |
| p50 / p99 / p99.9 outside faults | 20 / 75 / 127 ms | 15 / 63 / 143 ms |
| Echo p50 / p99 | 10 / 39 ms | 12 / 47 ms |
| Power loss of all operators | Refusals for 27 s | Gap 12.5 s |
| 3% packet loss | p99 221 ms; one leader change in 36 s, gap 144 ms | p99 155 ms in the first 40 s; two changes in 56 s, gap 189 ms |

The machines and their cores differ, so no gain can be attributed to a change. On green the p99 was 87 ms and the echo's
92 ms: one gateway lost 1.8 of its 4 cores to steal, and the busy sessions had left it.

- **Empty follower.** Launched at 216.6 s and started at 218.8 s. The leader ended the epoch 0.2 s later, and the follower
  loaded all 433 chunks from the draft and fetched none. It voted at 227.8 s and had caught up at 229.3 s. The two other
  operators also saved the next checkpoint faster than usual (11 s instead of 21 s), after it had caught up; not traced.
- **Election timeout.** A reset starts the election at once, so the two power losses of a leader (135 and 138 ms) say
  nothing about the timeout. It stayed at 100 ms on both peers. Under 3% loss it rose on one follower only, once, and did not
  prevent the leader changes: TCP's retransmission stalls were apparently rarer than three in 2 s.
- **A mistake.** A silent power loss of the leader was meant to follow the packet loss. The leader changed 4 s before, so it
  hit a follower. The second leader change came as the partition and the loss were removed.
- **Gateway's power loss: 98,000 messages refused,** against 15 on 103 machines. The first guess was that sessions waited
  for the gateway's restart, but the refusals ended 2 s before it listened again. About 8,500 a second, nearly all, came
  from one worker, whose only load thread was already saturated (p50 102 ms before the fault, 188 ms during it).
  `EpollNetwork` completes at most 16 handshake steps in a poll, however long the poll takes. At an assumed 100 ms a poll
  and two steps a session, an estimated 800 sessions need 10 s; they took 12 s. That is inferred from the code, and was not profiled.
  Since c58a1a7 the limit grows with the poll's other work. Neither run has that change.

### 20 machines (61b2b9c)

This run was to measure the silent power loss, and to repeat the gateway's with unsaturated workers. Faults were applied one
command at a time, and the first came 130 s late, so only one silent power loss fell within the load: gap 141 ms, no
refusal, caught up 14 s after the launch. Every check passed. A schedule fixed in advance would have been better.

With 4 cores and 2 threads a worker, the send lag's p99 fell from 19 ms to 1.5 ms and the p99 from 63 ms to 38 ms. The
operators had less steal too, so the two causes are not separated. The p99 of the later phases was 28-32 ms.
