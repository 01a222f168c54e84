# found-state-04: A rolling restart while the archive is down leaves a hole in the history

State: fixed.

An independent model tester found it on real processes.

**Symptom.** Each operator that returned loaded a later checkpoint, and the acknowledged orders of the archive's outage had no history.

**Cause, fix and cost.** Those of [found-state-01](found-state-01-snapshot-replaces-unarchived-log.md): a snapshot beyond the log replaced unarchived
entries.

**Test.** `ArchiveOutageTest.restartedOperatorKeepsTheLogForAnArchiveThatIsDown`.
