# lead-restart-between-two-clocks: a restart confirms a step that is smaller than the error of a fast clock

State: open.

An independent model tester read it in the code, and a unit test confirmed it.

**Symptom.** If one operator's clock is ahead by more than a forward step of the others, a restart of one of those confirms the step at once, and orders can expire early.

**Cause.** The starting operator's stepped clock is the median itself, so [third-last-02](third-last-02-restart-adopts-fast-clock.md)'s comparison finds no step.

**No fix was tried.**

**Test.** `LogClockTest.startDuringAStepConfirmsNothingBesideAClockThatIsFurtherAhead`, an expected failure.
