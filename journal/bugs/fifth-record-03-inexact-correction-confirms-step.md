# fifth-record-03: an inexact correction of a wrong clock fires dead-man switches early

State: open.

**Found by** an independent model tester, on real processes.

**Symptom.** All clocks stepped 1 h ahead, and after 2 s were corrected to 0.7 s ahead. A dead-man switch of 300 s fired 297 s early. One wrong clock does the same
if only two of three operators have returned from an outage. An exact correction cancels nothing.

**Cause.** `UnconfirmedStep.updateStep` counts a step as undone only if `latest - earliest` returns to 0, and the leader rounds only up to 500 ms to 0. Any other large change confirms the whole step.

**No fix was tried,** for lack of time. The engine would have to undo the step and begin a smaller one in the same batch.

**Test.** `UnconfirmedStepScenarioTest.deadManSwitchSurvivesAnInexactCorrectionOfAStep`, an expected failure.
