# fifth-last-01: a suspension does not fire a timer that was armed during an earlier step

State: fixed.

**Found by** an independent model tester, on real processes. The fixes of [fifth-time-01](fifth-time-01-remainder-counts-twice.md) and [-04](fifth-time-04-changing-step-is-confirmed.md) caused it.

**Symptom.** Two operators ran with clocks 0.7 s apart, which is a step. A dead-man switch of 120 s was armed, and the clocks then moved on by 1 h for good. The order filled 3,518 s after its deadline.

**Cause.** A timer that was armed during a replaced step was exempt from all of the new one, also from its growth.

**Fix.** It is exempt only from a smaller step. A larger one counts in full, so after its confirmation the timer is early by the earlier step, and never late.

**Wrong guess.** A case of `deadManSwitchArmedDuringAStepIgnoresItsNewSize` required the exemption from a confirmed growth. The test below replaces it.

**Test.** `UnconfirmedStepScenarioTest.suspensionDuringAStepFiresASwitchThatWasArmedInThatStep`.
