# r6-core-lead-03: a gateway witnesses the uncommitted position of an empty feed frame

State: fixed.

**Found by** a model tester who read the code. It was not shown on real processes.

**How it showed.** In a unit test, the gateway exited as if acknowledged requests were lost, when the next leader's position was below that of an empty frame.

**Cause.** An operator that discards unverified outputs continues its feeds after their position, and reports that in its periodic empty frames. `ReleaseGate` took it for a release.

**Fix.** The position of an empty frame is not witnessed. Its term and index, which are verified, still are.

**Cost.** None.

**Tests.** `WitnessTest.emptyFeedFrameWithAnUncommittedPositionIsNoRelease`.
