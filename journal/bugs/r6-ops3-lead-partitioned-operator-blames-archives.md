# A partitioned operator advises declaring the archives lost

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Its alarm said that no archive had stored a position, while one was current. `declare-lost archives` is enabled by that alarm.

**Cause.** The operator took the absence of reports for the absence of progress.

**Fix.** An operator without a live leader raises neither archive alarm. A retired operator and one whose log is exhausted still do, also when partitioned, because they may need the declaration and have no leader.

**Cost.** While a cluster has no leader, its operators do not report an outage of the archives.

**Test.** `ArchiveOutageTest.partitionedOperatorAdvisesNoDeclarationWhileAnArchiveIsCurrent`.
