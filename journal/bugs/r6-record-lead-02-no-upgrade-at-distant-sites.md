# Between sites that are 100 ms apart, every upgrade aborts

State: open. The aborts are fixed, and the pause is within P9 up to a round trip of about 170 ms.

A model tester showed it on real processes. Three announcements aborted with a lag of about 316 ms. At 80 ms the handoff succeeded, and at 200 ms no allowed `handoff_max_lag_ms` sufficed.

**Cause.** `HandoffCoordinator.computeLagMs` includes three round trips, and its limit has no term for the distance.

**Fix.** Blue's limits on the lag and on the wait for green's report are at least four round trips of either cluster. A gateway holds requests for at least
eight round trips to its farthest operator, up to 2 s. Without that, the simulated handoff at 200 ms refused 815 requests with `NO_MAJORITY`. Nothing changes up to 62 ms.

**Cost.** The pause lasted 394, 575 and 1,137 ms at simulated round trips of 90, 120 and 200 ms. So P9's second is exceeded at about 175 ms, where no upgrade was possible before.
The estimate of a distance excludes queues, and so follows a longer route on an open link by only 5 ms a second. Up to 125 ms, the handoff therefore takes the shortest round trip of the last 2 s. A lasting queue can so raise its limit on the lag to 500 ms. Blue of an earlier release keeps its fixed limit.

**Test.** `DistantSitesTest.upgradeCommitsBetweenDistantSites`. It waits for that estimate, and also checks the gap and that nothing is refused.
That wait had loosened the original test, which is back as `upgradeCommitsJustAfterTheDistanceRises`. It passes now, and `upgradePausesAtMostOneSecondBetweenVeryDistantSites` is an expected failure.
So is `upgradeCommitsJustAfterTheRoundTripRisesTo200Ms`, whose handoff aborts. The fixed limit of an earlier release has no test, because the simulator runs only this release's operators.
