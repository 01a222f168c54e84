# An operator without a state blocks a recovery while a gateway is excluded

State: fixed.

**Found by** a model tester, by reading. The simulator confirmed it.

**How it showed.** After a site's loss both other operators restarted, one without its oldest log files. They elected no leader.

**Cause.** The [check for readmissions](r6-k02-readmission-record-rolled-back.md) needs each answering operator's state, which this one gets only from a leader's entries.

**Fix.** An operator that has found no snapshot to load for 2 s answers from its log alone.

**Cost.** A readmission that precedes its log is then no evidence.

**Test.** `WitnessSetTest.operatorWithoutItsOldestLogFilesDoesNotBlockARecovery` failed without the fix.
