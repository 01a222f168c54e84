# found-ops-02: a standby cannot load after a restore from a backup

State: fixed.

An independent model tester restored an exchange that had a standby cluster. The standby stayed in `LOADING` until the next checkpoint, and `cluster up`
timed out. A standby loads only the latest registered snapshot, which no restored operator had. The cause, the fix and the cost are those of
[new-core-06](new-core-06-declare-lost-refuses-after-restore.md).

`RestoreTest.writesTheRegisteredSnapshotForEveryOperator` shows it.
