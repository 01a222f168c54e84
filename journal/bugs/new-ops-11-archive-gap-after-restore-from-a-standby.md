# new-ops-11: a lagging archive gets a gap after a restore from a standby

State: fixed.

It was the recorded cost of [operations-02](operations-02-restore-from-a-standby.md). The files that `restore` builds from a standby or a retired
operator started at the registered checkpoint, although the source had kept earlier entries for the archive.

They now start with the source's consecutive entries up to that checkpoint. A standby may have imported entries that the active cluster lost, so
the run counts only if its last entry has the checkpoint's output hash. An archive as the source still contributes no earlier entries, because
those since its snapshot can exceed the log's budget, and it holds them itself.

Cost: one more read of the source's log. `RestoreTest.rebuiltFilesKeepTheLogBeforeTheRegisteredCheckpoint` shows it.
