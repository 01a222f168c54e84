# third-engine-02: green is ready while its wrong clocks count as an unconfirmed step

State: fixed.

**Found by** an independent model tester, on real processes. It is what remained of [third-record-03](third-record-03-handoff-to-wrong-clocks.md).

**Symptom.** Most of green's clocks stepped by an hour just before the handoff. Green was `READY`, and cancelled orders once it had confirmed the step. With five operators, clocks that were wrong from the start did the same,
through [third-engine-04](third-engine-04-restart-adopts-minority-clock.md).

**Cause.** The readiness check compared only green's time without the step.

**Fix.** It compares the time with the step too.

**Cost.** After a step or a suspension of both clusters' machines, an upgrade waits for the confirmation, at most 10 minutes.

**Test.** `HandoffReadinessTest.greenDoesNotTakeOverDuringAStepOfMostOfItsClocks`.
