# third-engine-04: with five operators, a restart makes two slow clocks the majority

State: fixed.

**Found by** an independent model tester, on real processes. The fix of [lead-restart-confirms-step](lead-restart-confirms-clock-step.md) had caused it, and was never released.

**Symptom.** Two of five clocks were an hour behind. After the restart of a follower with the right time, log time ran at half speed for 36 s.

**Cause.** The starting operator adopted the lower median of the first four clocks that it knew, two of which were wrong.

**Fix.** It adopts only a time on which a majority of all operators agrees within 500 ms.

**Cost.** None.

**Test.** `LogClockTest.startingOperatorAdoptsNoTimeOfAMinority`.
