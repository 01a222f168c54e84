# lead-full-follower-raises-critical-alarm: a follower with a full log reports a false checkpoint

State: fixed.

**Found by** an independent model tester, beside [found-late-01](found-late-01-operator-without-archive-report.md).

**Symptom.** A follower that waited for the archive with a full log raised the critical alarm for a registered epoch that it had not reached. That alarm's runbook suspects stolen keys.

**Cause.** The auditor excused only an operator that was loading a snapshot.

**Fix.** The 10 s for reaching a registered epoch start when the log has space again. The alarm for the log's space stays.

**Cost.** An operator with a full log does not report a forged checkpoint of a future epoch. It still reports one that differs from its own.

**Test.** `CheckpointAlarmTest.operatorWithAFullLogReportsNoUnreachedEpochUntilItHasHadTimeToCatchUp`.
