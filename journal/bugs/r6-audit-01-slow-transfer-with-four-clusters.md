# r6-audit-01: a leader that is cut off from the gateways hands over too slowly

State: open. One cause is fixed, but the command still fails.

**Found by** `bin/audit --clusters 4 --faults 48 --timing` on 4a16a9fd, at the first attempt, on an otherwise idle machine with 32 cores.

**How it showed.** Both clusters of five operators failed `degrade_leader`, with acknowledgment gaps of 587 and 861 ms against the audit's limit of 500 ms. That was in the first 15 s of their faults. The two clusters of three passed 12 faults each. No other check failed.

**First guess.** Four clusters had just started and were competing for the CPUs.
To compare the builds, that scenario then ran with five operators on this build and on 9953d830, side by side. Two such cuts gave gaps of 324 and 343 ms here, and of 349 and 360 ms there. The run with four clusters was not repeated on either build.

On 306d3f94 the same command failed again in the same two clusters, with gaps of 580, 769 and 772 ms in their first 15 s. Each seed alone then had at most 351 ms in those faults. CPU waits were not measured.

**Cause.** The logs of that run show service delays of 37 to 53 ms. A leader waited 16 times its successor's delay above 25 ms, in case both shared a stall, and so decided after 350 to 700 ms instead of 300 ms.
In one case the election then took 270 ms, while small snapshots took 300 ms to save; that is not addressed.

**Fix.** For missed gateways, only a delay above 75 ms counts. A follower also reports a lost shard at once, so the leader waits 100 ms instead of 150 ms for such a report.
With simulated CPU waits that give those delays, the gaps of ten seeds went from 466 to 767 ms (mean 646) to 388 to 612 ms (mean 517).

**Failed attempt.** With only the higher threshold, the mean was 538 ms. The shorter wait first let one long pause of the leader suffice for a transfer.

**After the fix.** On a72f2751 the command failed again in the same two clusters, with gaps of 695 and 1,736 ms, 10 s after their first faults at most. The leaders now decided after 249 and 326 ms.
In the second case the election took 0.4 s, and acknowledgments resumed about 1 s after it; that time is unexplained. The run kept 22 of 32 cores busy on average, and a fourth cluster was still starting.
On d5c0fe85, `--clusters 4 --faults 200 --timing --seed 9401` passed, with 15 faults of this scenario. Those are other seeds, and nothing here had changed, so the bug stays open.

**Cost.** On busy CPUs, a pause of all gateways can sooner cause a needless transfer.

**Tests.** `DegradedHostTest.leaderWithoutGatewaysDoesNotWaitForItsPeersDelays` and `LeaderPlacementTest`.
`DegradedHostTest.leaderWithoutGatewaysCausesAGapOfAtMost500MsOnBusyCpus` is an expected failure, with a gap of 612 ms. It does not reproduce the unexplained second.
