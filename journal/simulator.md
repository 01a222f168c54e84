# What the simulator found

## Design

Every server is a set of single-threaded agents behind interfaces for the clock, network and disk, so the simulator steps
the production code. Blocking I/O is modelled as a wait between an agent's duty cycles, and a torn write as an error
thrown from the middle of one. Virtual threads would model blocking exactly, but their scheduling is not seeded.

P1 is checked by searching every log write for the client order id, so the check does not depend on the log's format or
on the durable index that it is meant to test. Half of the orders carry no client order id, because the engine's
duplicate check would otherwise hide a second execution.

## Random faults were not enough

The first 500 seeds of independent random faults found no bug in the product. A rollback matters only when a bare
majority holds an entry and its other holders are unreachable, and random faults almost never arrange that. Two scenarios
that script this arrangement and randomize the rest failed 9 of their first 800 seeds.

## Bugs

| Promise | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| P6 | The old cluster led again after a completed upgrade (8 of 400 `UPGRADE_WITH_LOST_DISK` seeds) | Gateways stop witnessing it at the handoff, so a rollback lost `COMMIT` unnoticed | It retires when its successor or the registry says so |
| P3 | A stream went back to earlier sequence numbers | After a gap of unknown length, the feed moved to a lagging operator | The gateway and the SDK keep the highest number delivered |
| P8 | A leader with a full disk refused all orders while the followers had space | Admission control kept appends from failing, so Raft saw no problem | It hands over to a peer that can lead |
| P8 | No epoch ended after two clocks jumped forward and back | Log time stood still until the clocks caught up | It advances at half speed |
| P8 | All requests of a busy client expired after a jump of log time | Only idle connections got heartbeats, which carry the time | Every connection gets them |
| P8 | A follower kept a lost entry forever | The leader had pruned the entry that should replace it | The follower truncates it and fetches a snapshot |
| P8 | A follower of a new cluster never caught up | It had pruned behind an imported checkpoint, whose log entry no gateway had witnessed and a rollback replaced | It takes the leader's term for its base entry |
| P8 | A new cluster stopped importing after `COMMIT` | Both followers restored a snapshot whose lost log index lay beyond the new leader's log, and their replies kept that leader's quorum | Such replies do not count for check-quorum, so the followers elect one of them |

The last two had one root, [since removed](consensus.md): no gateway witnessed a new cluster's log before the handoff, so the log index
stored with an imported snapshot can be lost in a rollback. Locating imported snapshots by input position alone would
remove it.

The first fix for the replaced base entry made the follower wait for a later snapshot. That deadlocked when three of five waited,
since two cannot certify one. Resetting the log to empty was rejected on paper: the node would then vote for any log.

## Failures that were the simulator's

- The health check waited for a trader to have no pending request, which a busy one on a slow network never has.
- The first single fault could hit before the third operator had started, which left one of three up. That gap was
  1,016 ms, of which 1 s is a starting operator's wait for an unreachable peer's snapshot list.
- A slow disk's last wait outlasted the fault's repair and delayed the next election, which gave a gap of 312 ms.
- A host rebooted in 280 ms, before the gateways had noticed the dead connection, and was then elected. A cluster now
  counts as healthy, for the next single fault, only once every operator reaches every gateway shard.
- An operator that got an I/O error from its snapshot disk while starting stopped, which is allowed.
- A green cluster that was killed or diverged once at `SEAL` restored its tiny state and reported within 250 ms, so the
  handoff rightly completed. The tests that expect an abort now use a longer outage and a repeating divergence.

## Failures of the large run

| Seed, scenario | Cause | State |
| --- | --- | --- |
| 138492, `SINGLE_FAULTS` | An outvoted operator was downloading a snapshot when one of its two sources was cut off. Those chunks waited for the 5 s link timeout, and with no second engine to verify, orders were refused for 1.5 s | Fixed: after 300 ms without a reply, a peer's requests go to the other holders |
| 139740, `SINGLE_FAULTS` | The leader of five lost power and was back in 63 ms, during the election. Its recovery query raised the term, and two more elections followed: 319 ms against a limit of 300 | Fixed: see [consensus](consensus.md) |
| 141689, `UPGRADE_WITH_LOST_DISK` | Isolation, a kill and a rollback in the new cluster, just after `COMMIT`. Two operators end with a snapshot at log index 610, while the rolled-back one leads with a log that ends at 563: 195 elections in 30 s. It looks like the known cause, a snapshot that keeps its log index from before the rollback | Fixed: see [consensus](consensus.md) |
| 354900 | A gap of 2.7 s with blocked outbound traffic; not traced | Passes with the fix of 138492 |
| 344173, `MIXED_FAULTS` | A client's packets to its gateway were dropped, but the gateway's heartbeats arrived and counted as replies, so the SDK neither moved nor reported the request unknown (P10). The first guess, a login faster than the timer, was wrong | Fixed: heartbeats and stream notices no longer count |
| 621306, `SINGLE_FAULTS` | An outvoted leader was restoring when its successor, one of its two sources, froze: 333 ms. A manifest request to that peer would have waited 2 s | Fixed: both move to another holder after 100 ms |

## Sweeps after gateways began to witness control entries

| Commit | Seeds | Failed |
| --- | --- | --- |
| a53fea5 | 3,000 from 610000, and 1,500 of `UPGRADE_WITH_LOST_DISK` from 600000 | 0 |
| c0b2c9d | 4,000 of `SINGLE_FAULTS` from 620000 | 1: 621306, above |
| 5153238, 1791780 | 404 and 216, both stopped early | 0 |
| 726ffe2 | 600 from 650000 | 0 |
| 382b2d0 | 1,316 from 730000 | 0 |

The earlier faults appeared in about one seed of 6,000, so these sweeps alone do not show that they are gone. The scripts
for them in `RollbackTest`, `KnownFailuresTest` and `RecoveryTest` fail on the code before the fixes.

## The rules version of a run

Every run started with the previous rules, so the half of the seeds without an upgrade never met the rules that a new exchange
uses, among them the bounds of the true time. Those scenarios now start with the current rules.

## 100,000 seeds on 3c60a04

Seeds 1,000,000 to 1,099,999 ran on 400 cores in under 5 minutes. Two failed, both on the 300 ms limit of a failover. Neither lost
anything, and neither is fixed. The limit and the schedule are unchanged.

| Seed | Gap | Cause |
| --- | --- | --- |
| 1035648 | 2,344 ms | A follower's state had been corrupted 360 ms before the leader lost power, and it learned of that only afterwards. It then did not load a snapshot until the third operator returned; I did not trace that wait |
| 1035972 | 315 ms | The followers' leader timeout was still doubled, a second after a CPU limit on one of them had ended |

## 10,000 seeds on ec4533da

Seeds 3,100,001 to 3,110,000 passed at the first attempt.

## Speed

A seed simulates about 7 s. On a shared 32-core machine, `--seed 21500 --count 2000 --threads 3` took 350 s, which is about
0.5 s a seed on one core.

## The limit of memory mappings

`SimulationTest` once ended with a segmentation fault, in a write to a batch that a snapshot had just mapped. Its 32 concurrent simulations reached 65,489 mappings, of the 65,530 that Linux allows.
At that limit `munmap` can fail. By reading, `ChunkRestorer` then closes its loader a second time, and so unmaps a range that another thread has reserved meanwhile; that step was not observed.
A region now ignores a repeated close, and at most 16 simulations run at once, with the same seeds.
