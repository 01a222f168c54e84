# fifth-ops-01: an archive keeps the snapshots of a replaced history

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** The registry and the operators were restored from backups that were older than an archived snapshot. After its next restart the archive refused every history read, and `restore archive-0` failed.

**Cause.** `EntryMerger` truncated only the log, which suffices only while no registered checkpoint is replaced. The indexer and `restore` select a snapshot by position, and so continued the old state with the new entries.

**Fix.** Before it truncates the log, the merger moves the snapshots from that position on to `snapshots/abandoned/`. After a crash between the two steps it finds the conflict again. Before it records a new history id, it also moves those after the log's end. The repair of a damaged block copies the same entries again, and keeps the snapshots.

**Rejected.** Comparing each snapshot with the output hash of its entry: a snapshot in a hole has no entry.

**What remains.** An archive that followed such a restore under an earlier release still has those files. Move them out of `snapshots/` while it is stopped.

**Cost.** An archive that cannot read a snapshot's header because of an I/O error exits when it must follow a restore.

**Test.** `EntryMergerTest.removesTheSnapshotsOfAReplacedHistory`, `keepsReplacedEntriesUntilTheirSnapshotsAreRemoved`, `SnapshotCatalogTest.keepsTheFileOfEachAbandonedSnapshotOfAReusedEpoch`.
