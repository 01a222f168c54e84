# A leader that was paused readmits a dead gateway

State: fixed.

**Found by** a model tester, by reading. The simulator confirmed it.

**How it showed.** A follower was paused while a gateway died and was excluded. As the next leader it readmitted that gateway, so for 5 s a restart of the majority would have waited for it.

**Cause.** A silence under 5 s counted as a return, and an operator's own pause is no part of a silence.

**Fix.** A leader readmits only a gateway that it has heard in its own term.

**Cost.** A readmission directly after an election takes one more record.

**Test.** `WitnessSetTest.leaderThatWasPausedReadmitsNoDeadGateway`.
