# `cluster up` times out without naming the registry

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** While the registry lacked entries, `cluster up` waited for three minutes, and then only pointed to the logs.

**Cause.** The wait counted the ready servers, and dropped their reports.

**Fix.** The error lists each server that is silent, not ready or has an alarm, with its alarms, and the registry first.

**Cost.** One more round of status requests after a timeout.

**Test.** `LocalClusterTest.timeoutNamesTheRegistryAndItsAlarm`.
