# found-recovery-03: After a restart on an exhausted log, the archive's return frees nothing

State: fixed.

An independent model tester found it on real processes. The fix of [kb10](kb10-history-lost-in-long-archive-outage.md) had caused it.

**Symptom.** The operators restarted with under 2% of the log free. The archive caught up, but nothing was pruned, and trading stayed stopped until
the next epoch's end.

**Cause.** `ArchivePin` releases the samples below the archived position. Its first sample after the restart was at the snapshot's position, and an
exhausted log has no later one.

**Fix.** Loading a snapshot adds a sample of the entry before its end. The entry at the archived position still stays, for the archive's comparison.

**Cost.** None.

**Test.** `ArchiveOutageTest.archiveFreesAnExhaustedLogAfterARestart`.
