# third-record-04: a brief clock step of exactly 1 s fires a dead-man switch early

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** All clocks stepped by 1 s for 300 ms, and a switch of 2 s fired after 1.4 s: 3 of 4 trials. So it did during a later step of -3 s.

**Cause.** There were two. The step is a difference of two clocks in whole milliseconds, so it often measured 999 ms, and counted at once. Its correction then left log time ahead. When such a lead had shrunk
to 500 ms, the leader stopped logging it, and the engine counted those 500 ms as elapsed.

**Fix.** The threshold is 900 ms, and a pending step counts early only if it falls below half of that. A lead that has been logged stays logged until it is 0.

**Cost.** After a backward step, each batch has a `ClockInput` for about 25 s longer. A step of under 900 ms still counts at once, as the manual says of one under 1 s.

**Tests.** `LogClockTest.stepOfOneSecondIsUnconfirmedHoweverItIsRounded` and `latestTimeDoesNotJumpWhileLogTimeLosesItsLead`.
