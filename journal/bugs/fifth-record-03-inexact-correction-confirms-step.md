# fifth-record-03: an inexact correction of a wrong clock fires dead-man switches early

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** All clocks stepped 1 h ahead, and after 2 s were corrected to 0.7 s ahead. A dead-man switch of 300 s fired 297 s early. One wrong clock does the same
if only two of three operators have returned from an outage. An exact correction cancels nothing.

**Cause.** `UnconfirmedStep.updateStep` counted a step as undone only if `latest - earliest` returned to 0, and the leader rounds only up to 500 ms to 0. Any other large change confirmed the whole step.

**Fix.** A fall of `latest` that narrows the bounds undoes the step, and the remaining error begins a smaller one in the same batch. If that one is confirmed, timers are early by its size only.

**Tests.** `UnconfirmedStepScenarioTest.deadManSwitchSurvivesAnInexactCorrectionOfAStep` and `deadManSwitchSurvivesACorrectionInSeveralParts`.
