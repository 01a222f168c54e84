# fifth-time-01: the remainder of a corrected step counts twice

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** A dead-man switch of 300 s was armed during a step of 1 h. The clocks went back to 400 s ahead, and it fired 295 s early. The fix of [fifth-record-03](fifth-record-03-inexact-correction-confirms-step.md) caused it.

**Cause.** The remainder began a new step, in which every timer counted as armed before it.

**Fix.** A timer that was armed during the replaced step moves by the new one if that is smaller, and counts as armed during it.

**Tests.** `UnconfirmedStepScenarioTest.deadManSwitchArmedDuringAStepIgnoresItsNewSize` and `disconnectDuringAStepIgnoresItsNewSize`.
