# The benchmark's checks of P8 and P9 excused every fault

State: fixed.

**Found by** a model, by reading.

**How it showed.** After any fault, even of one follower, 60 s of `NO_MAJORITY` refusals or of an upgrade's pause passed the checks.

**Cause.** The checker knew only when faults happened, not whether a majority remained.

**Fix.** It now exempts only outages: intervals in which a majority is down, on a stalled disk or not yet rejoined. Each extends to the first second with results and no such refusal, by at most 60 s.
In a file of faults, only those with `majority = "down"` count. P8 allows other explicit refusals, which each phase's bound `refused` limits.
A market in which every subscriber had a gap already made P2 `unchecked`, which fails the run.

**Failed attempt.** The 60 s first began after the rejoin, so a majority that never rejoined was exempt. A model reviewer noticed that.

**Cost.** None for the exchange.

**Test.** `AvailabilityCheckerTest.excusesARecoveryOnlyUntilServiceResumes`, `ReportTest.excusesNoRefusalOverAMinuteAfterAFaultWhileAMajorityHasNotRejoined`, and two stricter rows of `ReportTest.checksAvailabilityAgainstFaultFile`.
