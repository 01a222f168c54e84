# r6-k14: one fast clock of two fires a dead-man switch early

State: open. It is fixed if two gateways have right clocks.

**Found by** a model tester, on real processes.

**How it showed.** All operators stopped, and two started, one with its clock an hour ahead. A switch of 30 minutes fired after the 10 s in which the leader waits for a third clock.
A pause that the hypervisor hides from the leader has the opposite effect, and was not shown.

**Cause.** Only the wall clocks can measure that outage, and the [later one counts](../steady-time.md#durations).

**Fix.** Each probe reply carries the gateway's wall clock. If at least two gateways, and most of those heard, show the earlier operator's time, that time counts at once.

**Cost.** 8 bytes in each probe reply. One slow operator and two equally slow gateways now hide the outage.

**What stays.** One gateway may share the wrong operator's host, so it decides nothing alone, and gateways of earlier releases send no time.

**Rejected.** Taking the earlier clock moves the error: the operators see the same two readings after a long outage with one slow clock, and orders would then trade past their deadline, which
`SteadyTimeTest.restartWithASlowClockAndWithoutTheThirdOperatorCountsTheOutage` forbids. A fix must withhold the guarded orders between the two bounds, which is a new trading rule.

**Test.** `SteadyTimeTest.restartWithAFastClockAndWithoutTheThirdOperatorFiresNoTimer` was an expected failure, and `restartWithAFastClockOnAnOperatorAndAGatewayFiresNoTimer` is one.
