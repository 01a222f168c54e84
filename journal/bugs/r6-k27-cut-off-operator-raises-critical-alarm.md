# A cut-off operator raises the critical alarm of a false checkpoint

State: open.

It was a documented limit, which a review by a model listed as a bug. An operator that reaches the registry but not its peers raises the alarm 10 s after the next checkpoint.

**Cause.** `CheckpointAuditor` treats each registered epoch that the operator has not reached as suspect.

**What a fix needs.** No fix was built. A lagging operator needs a lesser alarm. A dishonest majority can cause the lag, so it must not be silent. The test covers neither the alarm that names epoch 0 nor the timeout of `cluster up` without a cause.

**Test.** `OpenClusterBugTest.cutOffOperatorRaisesNoCriticalAlarm`, an expected failure.
