# A cut-off operator raises the critical alarm of a false checkpoint

State: fixed.

It was a documented limit, which a review by a model listed as a bug. An operator that reaches the registry but not its peers raises the alarm 10 s after the next checkpoint.

**Cause.** `CheckpointAuditor` treats each registered epoch that the operator has not reached as suspect.

**Fix.** That alarm is critical only if the operator's log has been current for 10 s. Otherwise it says that the operator lags, and the gauge of false checkpoints stays 0. It is not silent, because a dishonest majority can cause the lag.

**Cost.** While no entry commits, a forged checkpoint of a future epoch raises only the lesser alarm.

**Test.** `ImpairedOperatorTest.cutOffOperatorRaisesNoCriticalAlarm`, and `CheckpointAlarmTest` for the critical case.
