# found-engine-02: a clock step that is undone cancels the orders of a session that was away for 110 ms

State: fixed.

An independent model tester found it on real processes. The fix of [found-core-04](found-core-04-orders-trade-after-disconnect-in-outage.md) caused it.

**How it showed.** Sessions that closed within about 100 ms of a forward step lost their orders, although they logged in again at once and the step was undone.

**Cause.** The gateway stamped the disconnect with a time from before the step, and the engine took the step for the disconnect's wait.

**Fix.** If the apparent wait is at least half of an unconfirmed step, the timer counts as armed before the step. It suspends the orders, and the end of the step decides.
Subtracting the step alone was rejected: after a real suspension of the machines, the stale orders would trade for another grace period.

**Cost.** Those orders cannot trade until the step ends, like those of an earlier disconnect.

**Test.** `UnconfirmedStepScenarioTest.disconnectWithATimeFromBeforeTheStepIsDecidedWithIt`.
