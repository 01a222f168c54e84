# `remove-archive` can remove the only archive with saved fills or with the snapshot after a hole

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** The command succeeds without `--accept-loss`. The files stay on that archive's disk, but no archive serves them.

**Cause.** The command compares only the logs in the reports.

**Fix.** The archive that has the log must also have a snapshot that is no later than the removed archive's first, at the start of its log and after each hole. The reports name epochs, so the command reads their positions from the registry.
Each `fill-history*` file of a local archive needs an equal one in a running local archive. The command cannot see the files of another host. There it refuses if 0.1.0 created the exchange and no remaining archive has the whole log.

**Cost.** With a hole and different snapshots, the command needs the registry. On separate hosts, an exchange of 0.1.0 needs `--accept-loss` even after its files were copied; the refusal says that the log has passed the check. A report of those files in the archive's status would avoid that.

**Test.** `LayoutCheckTest.archiveRemovalKeepsTheOnlyCopyOfSavedFills` and the four tests after it, and `RemoveArchiveCommandTest.needsOnlyTheFirstSnapshotAfterAHole`.
