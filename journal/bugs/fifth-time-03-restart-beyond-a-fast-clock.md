# fifth-time-03: a restart with a clock beyond a fast one moves the median at once

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** One of three clocks was 500 s ahead. Another operator restarted with its clock 10 h ahead. Log time jumped by 500 s, and a dead-man switch of 300 s fired over 280 s early.

**Cause.** No running peer reports a step, so `LogClock.recordStartingPeerTime` takes the starting clock as confirmed. Two of the three clocks are then wrong.

**Fix.** [Steady time](../steady-time.md): steps are detected in the median, so this one waits for its confirmation, and no timer follows it.

**Test.** `LogClockRestartTest.slowRestartWithAClockBeyondAFastOneMovesNoMedian`.
