# third-last-02: a restart during a clock step makes one fast clock the median

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** One of three clocks was ahead. The clocks stepped forward, and another operator restarted before the step was confirmed. Log time jumped to the fast clock, and orders expired early.

**Cause.** The starting operator's stepped clock counted in the median, which made the fast clock the middle one. It adopted that median.
Its first status messages, sent before it had compared its clock at all, had the same effect on the leader.

**Fix.** An operator that starts ahead of a majority adopts the confirmed time of the peer whose wall clock is nearest to its own, if that is earlier than the majority's.
Until it has compared its clock, its status says so, and the running operators keep its last confirmed time.

**Rejected.** Adopting any peer's pending step: if that peer's wrong clock has just been corrected, a right clock would join its error. The same ambiguity remains after a backward step, where the median is adopted: log time then runs slow, and no timer fires early.

**Cost.** One field in `PeerStatus`, in schema version 3.

**Tests.** `LogClockTest.startDuringAStepAdoptsNoClockThatIsAhead` and `firstStatusOfAPeerThatStartedDuringAStepDoesNotMoveTheMedian`.
