# r6-core-02: after a handoff, a restart of both clusters hides the outage from timers

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After an outage of 20 s, orders traded up to 37 s after a dead-man switch's deadline.

**Cause.** The old cluster's replay looked like a growing log, so the new leader measured the last batch's age from its own replay.

**Fix.** That of [core-01](r6-core-01-adoption-stops-timers.md).

**Cost.** None.

**Tests.** `SteadyTimeTest.restartOfBothClustersAfterAHandoffCountsTheOutage`.
