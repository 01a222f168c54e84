# r6-k10: nothing restores while the archive lags a registered checkpoint

State: fixed.

**Found by** a model tester, on real processes. It was the stated cost of [kb24-old-backup](kb24-old-backup-cannot-be-restored.md).

**How it showed.** The archive was stopped for three epochs, and all operators then lost their disks. `restore` refused the archive, which ended before the registered checkpoint, and no other source existed.

**Cause.** Operators registered a checkpoint whether or not its entries had left their disks.

**Fix.** A certificate stays queued, as in an outage of the registry, until the archives have every entry up to it. An exchange without archives, or with archives that are declared lost, does not wait.

**Two deadlocks that this would have caused,** both found by reading:

- An archive resumed after a hole only at the latest registered checkpoint, which may now be pruned while no later one comes. It resumes at the first entry that the operators keep for it.
- A replacement archive gets its first snapshot from a registered checkpoint, and an archive of 4cf8e2c runs until a checkpoint confirms its upgrade. Neither advances the watermark, so their positions count for the registration alone.
  Until the replacement has that snapshot, a restore needs the stopped archive's disk as well.

**Cost.** A checkpoint is registered after the archive's next sync and report, each of which takes up to 200 ms. While all archives are down, withdrawals and upgrades wait. A backup alone still expires with the next checkpoint.

**Tests.** `ArchiveOutageTest.checkpointIsRegisteredOnlyOnceAnArchiveHasItsEntries`, two in `ArchivePinTest`, and `LogCopierTest.resumesAtTheOwedPositionIfTheLatestCheckpointIsPruned`.

**Changed tests.** The simulator's last check needs a registered checkpoint, so an archive that a script has left down now returns before it, like every other server.
`ArchiveOutageTest.archiveFreesAnExhaustedLogAfterARestart` waits for a signed checkpoint in place of a registered one. `ArchiveReportTest.newClusterInheritsWhichArchiveCounts` waits for the registry after its assertions in place of before them.
The tester's script waited for registered checkpoints while the archive was down; its adapted copy waits for signed ones, and has the same check.
