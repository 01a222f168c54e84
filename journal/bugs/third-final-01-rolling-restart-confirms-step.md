# third-final-01: a rolling restart confirms a clock step at once if the peers' clocks disagree

State: fixed.

**Found by** an independent model tester, on real processes. The fix of [third-engine-04](third-engine-04-restart-adopts-minority-clock.md) caused it, and was never released.

**Symptom.** All three clocks stepped by 10 h, and the operators restarted one at a time. An order expired 30 minutes early, and log time stayed ahead.

**Cause.** A starting operator adopted only a time on which a majority agreed within 500 ms. Otherwise it kept its stepped clock.

**Fix.** It also adopts the median once it knows every operator's clock. That left five operators with one down, where the three others disagree.
So an operator whose clock is ahead of a majority of all operators now adopts that majority's latest time, whether or not they agree ([third-last-02](third-last-02-restart-adopts-fast-clock.md)).

**Cost.** None.

**Tests.** `LogClockTest.startDuringAStepConfirmsNothingAlthoughThePeersDisagree` and `startDuringAStepConfirmsNothingAlthoughOnePeerIsDownAndTheOthersDisagree`.
