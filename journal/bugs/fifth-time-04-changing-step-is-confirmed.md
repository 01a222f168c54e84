# fifth-time-04: a step that grows, overshoots or shrinks in small parts is confirmed

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** Dead-man switches of 300 s fired 280 to 299 s early. Clocks that stepped in turn, one of them 0.7 s ahead, were enough.

**Cause.** Every large change of the bounds' width confirmed the step, unless `latest` fell by a quarter of it in that batch.

**Fix.** A step that only changes its size is undone and replaced by one of the new size. A large fall of `latest` undoes it whatever the width.

**Cost.** If the machines are suspended twice before a confirmation, orders whose switch was refreshed between the two can trade again.

**Tests.** `UnconfirmedStepScenarioTest.deadManSwitchKeepsItsDeadlineThroughAStepThatChanges`. `stepThatGrowsAndIsConfirmedFiresTheDeadManSwitch` guards the opposite case.
