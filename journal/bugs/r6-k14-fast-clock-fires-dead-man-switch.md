# r6-k14: one fast clock of two fires a dead-man switch early

State: open.

**Found by** a model tester, on real processes.

**How it showed.** All operators stopped, and two started, one with its clock an hour ahead. A switch of 30 minutes fired after the 10 s in which the leader waits for a third clock.
A pause that the hypervisor hides from the leader has the opposite effect, and was not shown.

**Cause.** Only the wall clocks can measure that outage, and the [later one counts](../steady-time.md#durations).

**No fix was built.** Taking the earlier clock moves the error: the operators see the same two readings after a long outage with one slow clock, and orders would then trade past their deadline, which
`SteadyTimeTest.restartWithASlowClockAndWithoutTheThirdOperatorCountsTheOutage` forbids. A fix must withhold the guarded orders between the two bounds, which is a new trading rule.

**Test.** `SteadyTimeTest.restartWithAFastClockAndWithoutTheThirdOperatorFiresNoTimer` is an expected failure.
