# `remove-archive` can remove the only archive with saved fills or with the snapshot after a hole

State: open.

**Found by** a model tester, by reading.

**How it showed.** The command succeeds without `--accept-loss`. The files stay on that archive's disk, but no archive serves them.

**Cause.** The command compares only the logs in the reports.

**Possible fix, not tried.** Report both in the status, and refuse if the report lacks them or no remaining archive has them.

**Test.** `LayoutCheckTest.archiveRemovalKeepsTheOnlyCopyOfSavedFills`, expected to fail. Its stubs give today's reports, so a fix must also refuse those. The snapshot has no test.
