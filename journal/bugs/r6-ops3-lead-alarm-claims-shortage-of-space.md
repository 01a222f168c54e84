# The alarm about a second archive claims a shortage of space

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With one of two archives down, a new cluster with nearly empty logs reported that the log was short of space and pruned.

**Cause.** The alarm inferred the cause from the log's first index. A standby also prunes without that pin, because the old cluster keeps the entries, and a snapshot replaces a log.

**Fix.** The alarm says only that this operator's log no longer has the entry.

**Cost.** None.

**Test.** `SecondCopyPinTest.alarmAboutAPrunedEntryClaimsNoShortageOfSpace`.
