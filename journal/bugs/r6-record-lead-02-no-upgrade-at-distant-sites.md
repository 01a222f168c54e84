# Between sites that are 100 ms apart, every upgrade aborts

State: open.

A model tester showed it on real processes. Three announcements aborted with a lag of about 316 ms. At 80 ms the handoff succeeded, and at 200 ms no allowed `handoff_max_lag_ms` sufficed.

**Cause.** `HandoffCoordinator.computeLagMs` includes three round trips, and its limit has no term for the distance.

**What a fix needs.** No fix was built. The limit must apply to the lag beyond the measured round trips. With a raised limit at 160 ms, the handoff refused about 120 orders, so the gateways need a longer hold too.

**Test.** `OpenClusterBugTest.upgradeCommitsBetweenDistantSites`, an expected failure.
