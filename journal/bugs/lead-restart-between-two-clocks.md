# lead-restart-between-two-clocks: a restart confirms a step that is smaller than the error of a fast clock

State: open.

The reported case is fixed. What stays open is a fast clock whose error is within 500 ms of the step.

An independent model tester read it in the code, and a unit test confirmed it. It was not run on real processes.

**Symptom.** If one operator's clock was ahead by more than a forward step of the others, a restart of one of those confirmed the step at once, and orders could expire early.

**Cause.** The starting operator's stepped clock is the median itself, so [third-last-02](third-last-02-restart-adopts-fast-clock.md)'s comparison found no step.

**Fix.** The operator also adopts the confirmed time of the nearest peer if that peer's unconfirmed step led forward to its own clock, and no majority can agree with its own clock.

**A second defect.** The nearest peer could be a stopped one whose confirmed time had been outvoted and dropped. The marker for an unknown clock then overflowed, and became the operator's confirmed time.
Now only peers with a known confirmed time count. It was never released.

**What is left.** If the error equals the step, the starting operator agrees with the fast clock. If that one has not stepped too, the samples are those of two right clocks beside a slow one that was just corrected.
Adopting the peer's step there would let one wrong clock move the median, so it was not tried. Nor was letting one peer's reported median overrule a majority of the clocks.

**Cost.** If no peer [reports its median](fifth-record-01-restart-adopts-slow-peer.md), an operator that starts with a right clock, beside a fast peer and a slow one that is being corrected, now counts that correction as an unconfirmed step too, for at most 10 minutes.

**Tests.** `LogClockTest.startDuringAStepConfirmsNothingBesideAClockThatIsFurtherAhead` and `startIgnoresAStoppedPeerWhoseConfirmedTimeWasOutvoted` failed before the fix.
`LogClockTest.startDuringAStepConfirmsNothingBesideAClockThatIsAheadByTheStep` is the expected failure.
