# third-record-03: a handoff to a cluster with wrong clocks cancels orders

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** Most of green's clocks were an hour wrong from its start. It was `READY`, and its first batch expired a bid 30 minutes early and fired a renewed dead-man switch.

**Cause.** Nothing compared the two clusters' times, and a clock that is wrong from the start shows no step.

**Fix.** Blue's leader sends its cluster time in each `SourceStatus`. A green operator whose own cluster time is over 1 s from that has a readiness defect, so the stage is `DEGRADED` and a handoff aborts.
A delay only lowers a sample, so the highest of the last 5 to 10 s counts. One wrong clock in green is outvoted, and blocks nothing.

Treating the difference as an unconfirmed step was rejected: it would be confirmed after 36 s, with the same cancels.

**Cost.** One more field in `SourceStatus`. An exchange with wrong clocks must correct them before an upgrade. An earlier release sends only its log time, so an upgrade from it also waits
while log time is ahead of the clocks.

**Tests.** `HandoffReadinessTest.greenTakesOverOnlyIfItsTimeAgreesWithBlues` and `SourceClockTest`.
