# lead-restart-between-two-clocks: a restart confirms a step that is smaller than the error of a fast clock

State: fixed.

An independent model tester read it in the code, and a unit test confirmed it. It was not run on real processes.

**Symptom.** If one operator's clock was ahead by more than a forward step of the others, a restart of one of those confirmed the step at once, and orders could expire early.

**Cause.** The starting operator's stepped clock is the median itself, so [third-last-02](third-last-02-restart-adopts-fast-clock.md)'s comparison found no step.

**Fix.** The operator also adopts the confirmed time of the nearest peer if that peer's unconfirmed step led forward to its own clock, and no majority can agree with its own clock.

**A second defect.** The nearest peer could be a stopped one whose confirmed time had been outvoted and dropped. The marker for an unknown clock then overflowed, and became the operator's confirmed time.
Now only peers with a known confirmed time count. It was never released.

**The final fix.** That left a fast clock whose error equals the step. With [steady time](../steady-time.md), a starting operator copies the cluster's confirmed time, and the rules above are deleted.

**Tests.** `LogClockTest.startDuringAStepConfirmsNothingBesideAClockThatIsFurtherAhead`, `startIgnoresAStoppedPeerWhoseConfirmedTimeWasOutvoted` and
`startDuringAStepConfirmsNothingBesideAClockThatIsAheadByTheStep`.
