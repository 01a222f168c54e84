# core-02: A lagging follower drops its state for a download that fails

State: fixed.

An independent model tester found it on real processes.

**Symptom.** A lagging follower had no space for one more snapshot. It repeated the download every 2 s, with no alarm, although its own log was
complete. The loss of another operator then stopped trading.

**Cause.** `SnapshotRestorer` does not add the epoch to `failedEpochs` after an I/O error, so it prefers the same download again. `CatchUpPlanner` has
already given up the state.

**Fix.** After an I/O error in a load, the restore stops waiting for the leader's target, and takes a local snapshot or the genesis if the log
continues it. It also deletes the download and scratch files, so that an operator that does need the download has the space for it. An I/O error on
the snapshot volume raises an alarm until the next snapshot is saved.

**Cost.** A download that fails with an I/O error is not resumed, and the next save allocates its file again.

**Test.** `MissingStateTest.followerReplaysItsOwnLogWhenADownloadFails`.
