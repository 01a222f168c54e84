# core-02: A lagging follower drops its state for a download that fails

State: open.

An independent model tester found it on real processes.

**Symptom.** A lagging follower had no space for one more snapshot. It repeated the download every 2 s, with no alarm, although its own log was
complete. The loss of another operator then stopped trading.

**Cause.** `SnapshotRestorer` does not add the epoch to `failedEpochs` after an I/O error, so it prefers the same download again. `CatchUpPlanner` has
already given up the state.

No fix has been tried yet.

**Test.** `MissingStateTest.followerReplaysItsOwnLogWhenADownloadFails`, an expected failure. Its script passes with space for the snapshot.
