# From one machine to a thousand

[docs/scale.md](../docs/scale.md) has the current figures, and [the last section](#figures-of-the-first-three-attempts) the
earlier ones. This file says what bound each size, and what went wrong.

| Machines | Attempt | Bottleneck |
| --- | --- | --- |
| 20-23 | 1-3 | Too few workers at 200,000/s; feed bytes from 600,000/s |
| 29 | 4 | Overload control, which took network jitter for a queue |
| 53 | 4 | The same, and the feed from 400,000/s; with 3 gateways, the network |
| 56 | 4 | The network from 400,000/s, probably at the leader with its 48 shard links |
| 100-103 | 1-2 | Steal; feed bytes from 400,000/s |
| 975 | 1 | Steal on a gateway's machine |
| 1,000 | 4 | For catch-up, one TCP connection. The p99 is not attributed |
| 27 | 5 | The leader's packets, until writes were paced |
| 25-47 | 5 | The bytes of one connection: a feed from 600,000/s, and the log from 800,000/s |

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

## Fourth attempt: the whole scenario on 1,000 machines

### Checks (a6ac3a6)

P1, P8 and P9 had been skipped on several machines without a word in the report. `merge` now takes the fault times, and
lists the three under `unchecked` without them. The file says itself when a majority was down. Deriving that from server
names was not built, because it needs the active generation at each time. The scenario has no such interval, so P1's check
could not have failed; a pause of three operators was added at its end.

| For a lost load machine | Outcome |
| --- | --- |
| Workers send their sums away during the run | Not built: the last acknowledgments are still lost, so the sums still differ |
| The controller reads every account | Not built: 100,300 logins in every run |
| Repeat the lost worker with `--accounts-only` | Chosen. It took 13 s for 12,500 accounts, and P11 held with that result in place of the rehearsal's worker 0 |

The P2 report of the first attempt [has a reproduced cause](#the-false-p2-report-6d1c95d), but that run's log is gone, so
its own order cannot be confirmed. For the next one:

| Evidence | Outcome |
| --- | --- |
| A file of all results | Not built: about 8 MB/s written by the load threads, and too large to collect |
| Two bits for each order id | Not built: about 150 MB a thread in a two-hour run |
| 16 evenly spaced samples of each session's accepted orders | Chosen: at most 384 bytes a session. Exact up to 16 orders and for the first; otherwise it gives the range of the log to replay |

### Rehearsal on 29 machines (244e1de to a6ac3a6)

Green was a6ac3a6 before its last rebase. Five operators in each cluster, 8 gateways of 2 shards, 8 workers of 4 cores, 355 s.
The commands of the deployment page worked as written; `doctor` ran once before the operators had started, which takes 12-18 s.
No promise was violated and no check left undone, but the run had refusals, and time allowed no second rehearsal.

| Figure | Result |
| --- | --- |
| p50 / p99 outside faults | 25 / 122 ms; the echo had 13 / 71 ms, a ratio of 1.7 |
| Refused outside faults | **0.18%**; earlier builds refused nothing |
| Silent power loss of the leader | Gap 153 ms; 557 refused, and 11,174 about 5 s after its relaunch |
| Handoff, and catch-up | Gap 39 ms; 1,505,000/s |
| A gateway's power loss, and 8 restarts | 2,108 and 10 refused |

- **Overload control mistook jitter for overload.** Its limit of 16,384 requests is 82 ms of traffic at 200,000/s, and the
  bare echo's p99.9 was 155 ms. 71fbcac and 54359e0 widen the limit.
- **The leader handed over without a fault,** because one gateway shard of 16 seemed unreachable.
- **A busy epoch is now divided by default.** The large run therefore raised `catch_up_replay_bytes`.

### Rate steps on 53 machines (a6ac3a6)

Five operators, 32 workers, 2 shards a gateway, steps of 15 s, before the overload changes.

| Offered/s | 8 gateways: acknowledged | p99 | Feed p99 | 3 gateways: acknowledged | p99 |
| --- | --- | --- | --- | --- | --- |
| 200,000 | 199,000 | 155 ms | 78 ms | 134,000 | 2.6 s |
| 400,000 | 385,000 | 178 ms | 786 ms | 111,000 | 57 s |
| 600,000 | 537,000 | 379 ms | 1.8 s | 44,000 | 41 s |
| 800,000 | 494,000 | 598 ms | 2.5 s | 91,000 | 32 s |
| 1,000,000 | 436,000 | 1,442 ms | 2.0 s | 31,000 | 23 s |

With 8 gateways every check passed, but the leader handed over 8 times in 53 s. Gateway 0, a root of the relay tree, sent up
to 184 MB/s, and most others 30-70 MB/s.

With 3 gateways the exchange collapsed. The bare echo had a p50 of 1.1 s and a p99 of 9.9 s, so packets queued below the
exchange's processes, although a gateway sent only 30-60 MB/s. Whether the packet rate or the hosts caused that was not
separated. The leader handed over 14 times. **The new check reported P8:** 59 seconds had `NO_MAJORITY` refusals with no
injected fault. The comparison with the feed was left undone, and no other promise was violated.

### 1,000 machines (c603581 to ad2753f)

[A separate page](scale-1000-machines.md) has the figures. All 971 workers left a result, and every check passed. After the collapse
with 3 gateways, the run took 16 gateways of one shard instead of the rehearsed 8 of two. That left out the feed shards that
the gateway page advises, and the layout was not rehearsed.

| Step | Time |
| --- | --- |
| Start of the machines | 640 s |
| Keys, bundles, servers and approvals | 150 s |
| Copy of the build to 971 machines | 130 s |
| Start of the workers, set-up and preload | 230 s allowed; a sampled worker needed under half |
| Load, final reads and collection | 905 s, 30 s and 80 s |

It cost 765 core-hours, and the four small runs 93. The budget left no second attempt.

- **Latency.** The p99 was 3.6 times the echo's, against 1.7 in the rehearsal. The echo's route was fixed at 5 s, and its
  operator stopped leading at 32 s, so the echo missed any queue on the leader's machine. How much of the ratio that explains
  is unknown. An echo should follow the leader. In the 45 s of the checkpoint the p99 was 31 ms, with the same leader and
  load as in the 250 s before, in a phase that had 121 ms; that was not traced.
- **Catch-up.** The first guess was green's replication window, since its leader sent 80 MB/s. But that leader had verified
  every entry that it held. On the blue follower that fed it, the socket had 3.4 MB queued, a round trip of 27 ms and 0.6% of
  its bytes retransmitted, and had averaged 21 MB/s. Reading from several followers, or leaving a slow one, was not tried.
- **Handovers without a fault** came at 32, 33, 334, 348 and 712 s. Four were for one or two shards of 16.
- **Rolling restart.** All 2,569 refusals fell in the second after gateway 0 exited. The other 15 restarts refused
  nothing. The cause was not traced.
- **`upgrade announce` reported a timeout at the registry, although its announcement took effect.** The registry was serving
  971 polling workers.
- **The leader's power loss.** The partition took effect at 827 s, and power was cut at 839 s. The operator was launched at
  873 s, and its time to rejoin was not measured.

### Rate steps on 56 machines (c73c2a5)

The guess was that the wider overload limit, twice the gateways and feed shards would raise the 537,000/s of 8 gateways. The
rate fell to at most 232,000/s instead, and the leader handed over five times. The leader sent only 49-56 MB/s at the highest rates, but
14 of the 16 echoes through its machine had a p99 of about 2 s or more. The probable cause is its packet rate: 48 shard links
instead of 16, each with small writes. Packets were not counted, and the machines and the build differ too. Two things to try
are one link for each gateway, and batching the leader's writes while its sockets have a backlog.

P8 was reported again, for four seconds. A gateway says `NO_MAJORITY` after 800 ms without the leader, and cannot tell a
saturated network from a lost majority.

## Fifth attempt: the causes, on 25 to 47 machines

Counting packets confirmed the last guess: see [write pacing](write-pacing.md). With it, goodput rose with the offered rate up to 1,400,000/s,
where it had collapsed from 400,000/s. The changes below came in one commit (d6d92e51), so their gains on machines were not measured apart.

| Fault | Cause, from reading the code and from a test | Change |
| --- | --- | --- |
| `NO_MAJORITY` with every operator up | The leader's status waited behind its results. And any unknown outcome during a handover said "cut off", after which the SDK refused with that reason | A control link, and 400 ms without any elected leader before either answer |
| A handover for one or two shards | The brief silences of different shards added up | One shard must be missing throughout |
| A handover at 800,000/s | A loaded leader is slower than idle followers | A surge excuses 200 ms |
| Refusals after a gateway's restart | A busy session moved to a shard whose queue limit followed its rate only after 1 to 2 s | The limit follows the rate of results too |
| A maker waited 2.2 s at a gateway without operators | It was told only after 800 ms | A `CutOff` notice after 300 ms |

Letting followers vouch for the leader would have needed no further link. It was rejected on paper: a gateway that misses only the leader
would then keep its sessions.

- **A hanging resolver stopped every checkpoint.** The snapshot thread resolved a dead peer's name itself, and a save took 45 s instead of 21 s,
  ending only when the resolver did. After ce676c79 it took 20 s. The simulator now rejects an operator's connect to a resolved address.
- **Not built:** compressing the log and the feeds between servers, or spreading them over several connections. Either should raise
  the limits of this network. Nor was the fourth round trip of five operators removed: a follower that executed an entry on receipt would
  have to load a snapshot whenever a failover dropped that entry.
- **Upgrade gaps** were 63 ms (dc288ae7), 72 ms (1af9e620) and 40 ms (ce676c79). In the second, blue's commit of `SEAL` and green's of `COMMIT`
  were 21 ms apart. The rest was not traced.
- **No run on 1,000 machines followed,** because the rehearsal missed the upgrade gap and refused one message. Its planned loss of the leader and pause of the
  majority were not injected in time, so its check of P1 could not have failed. The run with power losses covers both.
- **Void runs.** One missed its start time. In another the operators' keys had been copied without a sync, and the power loss emptied them.

The runs cost 230 core-hours.

## Figures of the first three attempts

They are of builds up to 0.1.0.

### Hardware and method

The machines are virtual, on shared hosts, with 4 GiB a core. A round trip takes 2-4 ms, through tunnels that use the
machines' cores. The hypervisor withheld up to half of a server's CPU time (steal), and speeds differ between machines by
up to a factor of 2. An operator has an 8 GiB volume for its log. Its snapshots are on the same volume in the Power loss
and Silent leader runs, and on another in the rest. Each figure comes from one run.

The load is the population, book and flow of the reference workload, open loop, with fsync, TLS, feeds and reads. Each
gateway has 2 shards. The echo sends 200 messages a second through each gateway's machine and the leader's to its peers, in
the same seconds as the load, and all its samples are pooled. It weights the gateways equally, while busy sessions leave a
slow one, so a slow gateway lowers the ratio. At 975 machines it is a median over 30 s windows.

A gap is the longest time without an acknowledgment. A power loss drops unsynced writes, and the machine answers with
resets at once. Before a silent one the machine is cut off, so its peers need a timeout.

| Run | Commit | Machines | Operators | Gateways | Server cores | Workers | Epoch | Measured outside faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Power loss | dccb417 | 23 | 3, and 3 green | 5 | 8; green and gateways 4 | 10 of 2 or 4 cores | 60 s | 100 s |
| Silent leader | 61b2b9c | 20 | 3 | 5 | 8; gateways 4 | 10 of 4 cores, 2 threads | 60 s | 50 s |
| Soak | 4b2dc9e | 13 | 3 | 4 | 4 | 5 of 2 cores | 600 s | 7,200 s |
| Faults, 3 | c0b2c9d | 20 | 3 | 5 | 4 | 10 of 2 or 4 cores | 60 s | Not reported |
| Faults, 5 | c0b2c9d | 20 | 5 | 5 | 4 | 8 of 2 or 4 cores | 60 s | 85 s |
| Rates | c6ed520 | 100 | 3 | 8 | 8 | 84 of 1 core | 60 s | 70 s |
| Complete | c6ed520 | 103 | 3, and 3 green | 8 | 8 | 84 of 1 core | 600 s | 575 s |
| Largest | b3a98b6 | 975 | 3, and 3 green | 8 | 8 | 960 of 1 core | 30 s | 90 s, the handoff included |

In the Complete run the busiest makers ran on the load machines that had had the least steal. No run violated a promise or
left a check undone. P1, P8 and P9 are not checked here, because the bench did not inject the faults itself.

### Latency and the leader's load

| Run | p50 | p99 | p99.9 | Maximum | Refused | Echo p50 / p99 | p99 / echo (target 2) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Power loss | 15 ms | 63 ms | 143 ms | 326 ms | 0 | 12 / 47 ms | 1.3 |
| Silent leader | 12 ms | 38 ms | 51 ms | 106 ms | 0 | 10 / 36 ms | 1.1 |
| Faults, 5 | 28 ms | 98 ms | 232 ms | 688 ms | 0 | 12 / 53 ms | 1.9 |
| Rates | 13 ms | 48 ms | 116 ms | 582 ms | 0 | 10 / 29 ms | 1.7 |
| Complete | 17 ms | 83 ms | 146 ms | 1,253 ms | 0 | 14 / 56 ms | 1.5 |
| Largest | 16 ms | 54 ms | 99 ms | 198 ms | 0 | 13 / 32 ms | 1.7 |

The latency includes the workers' own delay, whose p99 was 19 ms in the Power loss run and 1.5 ms in the Silent leader run.
With only 7 workers of 2 cores it was 41 ms, and the ratio was **3.3**.

| Run | Leader's process | Leader sent | Each follower's feeds |
| --- | --- | --- | --- |
| Power loss | 4.2 cores, polling | 38 MB/s | 34-37 MB/s |
| Power loss, green | 1.0 cores | 36 MB/s | 32-33 MB/s |
| Faults, 5 | 0.8-0.9 cores | 52 MB/s | 14-24 MB/s |
| Rates | 4.0 cores, polling | 42 MB/s | 40-50 MB/s |
| Complete | 4.0 cores, polling | 40 MB/s | 50-58 MB/s |
| Largest | 1.3 cores | 36 MB/s | Not recorded |

With 8 cores the order path's threads [poll](../docs/deployment.md#sizing), so their CPU time does not show their load.

**Highest rate,** in steps of 12 s on 100 machines. No step had a refusal, and none above 600,000/s was tried.

| Messages/s | p50 | p99 | Echo p99 | Leader sent | Busier follower sent | Marked feed gaps |
| --- | --- | --- | --- | --- | --- | --- |
| 300,000 | 18 ms | 75 ms | 44 ms | 57 MB/s | 70 MB/s | 0 |
| 400,000 | 22 ms | 188 ms | 58 ms | 71 MB/s | 111 MB/s | 1 |
| 500,000 | 28 ms | 215 ms | 142 ms | 87 MB/s | 130 MB/s | 15 |
| 600,000 | 32 ms | 217 ms | 206 ms | 101 MB/s | 143 MB/s | 0 |

Feed traffic binds first: from 400,000/s the p99 of the order-level feed is about 1 s.

### Power losses and an upgrade

The Power loss run lasted 680 s at 200,000/s. Outside the faults the gap reached 28 ms. An operator is launched again
within about 1 s of its power loss, and its times count from that launch.

| Time | Event | Result | Target |
| --- | --- | --- | --- |
| 140 s | Power loss of the leader | Gap 135 ms; no refusal; it caught up after 18 s | 500 ms |
| 166 s | Power loss of its successor | Gap 138 ms; no refusal; it caught up after 14 s | 500 ms |
| 216 s | A follower restarts without log or snapshots | It voted after 11 s and caught up after 13 s; p99 57 ms | |
| 273 s | Power loss of all operators | Gap 12.5 s, with refusals. 97,000 messages found the SDK's queue full | |
| 320-360 s | 3% packet loss at every operator | p99 155 ms; no refusal or leader change | |
| 360-377 s | The same, and from 372 s a follower's silent power loss | Two leader changes; gap 189 ms; 484 messages refused | |
| 407 s | Power loss of a gateway, for 12 s | p99 219 ms and **1.6% refused** over 30 s; 124 marked feed gaps. | |
| 435 s | Green is launched | Replayed 1,410,000/s, 7 times live; caught up after 35 s | 3 times |
| 540 s | Handoff, with default settings | Gap 19 ms; no refusal | 150 ms |
| 592-665 s | The 5 gateways restart in turn | p99 344 ms; 95 messages refused | |

In the Silent leader run, the leader's silent power loss had a gap of 141 ms and no refusal.

The [election timeout](../docs/recovery.md#elections) was 100 ms at each of these power losses. It doubled twice, on one follower
and for 5-7 s: while it loaded a snapshot, and during the packet loss.

### The Complete run

Outside the faults the gap reached 71 ms.

| Time | Event | Result | Target |
| --- | --- | --- | --- |
| 215 s | Power loss of a gateway, for 10 s | p99 59 ms over 35 s, maximum 3.0 s, 15 messages refused. Its sessions returned after its restart | |
| 300 s | Green starts | Replayed 1,301,000/s, 6.5 times live; caught up after 73 s | 3 times |
| 600 s | The ten-minute epoch ends | Stall 0.37 ms; registered after 22 s; 2,579 withdrawals paid by 630 s | |
| 647 s | Handoff, with default settings | Gap 37 ms; `SEAL` to `COMMIT` 13 ms; no refusal | 150 ms |
| 666 s | Power loss of green's leader | Gap 252 ms; 450 messages refused; it voted again 11 s later | 500 ms |
| 680-740 s | The 8 gateways restart in turn | p99 252 ms; 0.1% refused as overload | |

The last leader ran on a machine that lost 2.9 of its 8 cores to steal, and the median latency from 666 s on was 52-71 ms.

### Other faults on 20 machines

| Fault, at 200,000/s | 3 operators | 5 operators |
| --- | --- | --- |
| Power loss of all operators, within 3 s | [Above](#power-losses-and-an-upgrade) | Refusals for 29 s |
| Each disk in turn at 4 MiB/s and 100 operations/s | p99 65 ms | p99 95 ms |
| Every log volume full for 30 s | Refusals for 30 s | Refusals for 30 s |
| 3% packet loss at every operator for 36 s | [Above](#power-losses-and-an-upgrade) | p99 209 ms |
| Clocks 1 h ahead and 20 s behind | p99 116 ms | p99 71 ms |
| Operators 20 ms apart | p50 37 ms, p99 93 ms | p50 57 ms, p99 111 ms |
| 100 ms added to all that one gateway sends | p99 229 ms; 3.4% over 100 ms once the busy sessions had moved | p99 240 ms; 3.6-5.5% |

Only packet loss and power loss changed the leader. During a long outage the SDK's queue of the busiest makers
fills, and it takes no more messages.

A further run (4ed9c47) used the systemd units and two relays. systemd restarted a killed leader (gap 266 ms) and a killed
relay (1.3% refused over 25 s, 6 marked feed gaps), and every check passed. Relays cut the followers' feeds to 15 and
6 MB/s, while one relay sent 82 MB/s and the order-level feed's p99 was 173 ms.

### Two-hour soak

1.44 billion messages were acknowledged and 0.0025% refused, with one leader throughout and all 12 checkpoints registered
within 19 s. The reference flow adds resting orders, so the state grows. Sizes are the maxima of ten minutes, in MiB.

| Figure | At 30 min | At 60 min | At 90 min | At 120 min |
| --- | --- | --- | --- | --- |
| State | 2,952 | 3,332 | 3,665 | 3,971 |
| Leader's resident memory, less the state | 3,706 | 3,788 | 3,867 | 3,939 |
| Gateway 0's resident memory | 2,738 | 2,758 | 2,769 | 2,777 |
| Registry's resident memory | 182 | 188 | 196 | 208 |
| Log | 5,441 | 5,441 | 5,441 | 5,441 |
| Snapshots | 925 | 1,612 | 1,858 | 2,075 |
| Gateway 0, request to result, p99 (bucket bound) | 67 ms | 50 ms | 34 ms | 25 ms |
| Clients, p50 / p99 | 37 / 285 ms | 35 / 134 ms | 31 / 295 ms | 32 / 299 ms |

The log, open files, threads and the heaps of operators and gateways stayed flat. An operator's memory grew 1.2 times as fast
as the state. The registry's heap grew from 17 to 48 MiB with no full collection; its live part stays at 13 MB over as many
payments in a short run. The five
workers were saturated, and they set the clients' p99: 276 ms overall, and 2.7 s in the worst ten minutes.

### Limits at that time

- Only sessions that send several requests a second leave a slow gateway, so such a gateway still sets the p99 while it
  has over 1% of the messages.
- Green and the restarted gateways ran the same build as blue.
- After the gateway's power loss in the Power loss run, one saturated worker needed 12 s to reconnect its sessions, which
  explains nearly all the refusals. The probable cause, a fixed number of handshake steps in a poll, is removed in
  c58a1a7. That has not been measured on several machines.
- No leader was lost while the election timeout was raised.
- Builds after c6ed520 have run on at most 23 machines, and commits after 61b2b9c only on one.
