# third-final-01: a rolling restart confirms a clock step at once if the peers' clocks disagree

State: open.

**Found by** an independent model tester, on real processes. The fix of [third-engine-04](third-engine-04-restart-adopts-minority-clock.md) caused it, and was never released.

**Symptom.** All three clocks stepped by 10 h, and the operators restarted one at a time. An order expired 30 minutes early, and log time stayed ahead.

**Cause.** A starting operator adopted only a time on which a majority agreed within 500 ms. Otherwise it kept its stepped clock.

**Fix.** It also adopts the median once it knows every operator's clock.

**What remains.** With five operators, one of which is down, the starting one still keeps its clock if the three others disagree. Release 4cf8e2c always keeps it. Not tried: clamping its time into the range that the median can have.

**Cost.** None.

**Tests.** `LogClockTest.startDuringAStepConfirmsNothingAlthoughThePeersDisagree`. `startDuringAStepConfirmsNothingAlthoughOnePeerIsDownAndTheOthersDisagree` is the expected failure.
