# kb24-old-backup: a backup cannot be restored once a later checkpoint is registered

State: open.

This is a documented limit.

**How it shows.** `restore` refuses the backup, so a backup covers the loss of all disks only until the next checkpoint. An archive does not
have this limit.

**Cause.** The refusal is deliberate: the vault may have paid withdrawals against the later checkpoint, which the old state still counts as
balances. A fix must reconcile the restored state with those payments and with the registered epochs.

**Fix.** No fix has been tried yet.

**Test.** `StatementSecretBackupTest.restoreAcceptsABackupFromBeforeTheLatestCheckpoint` is an expected failure. `SnapshotRecoveryTest`
asserts the refusal, and must change with a fix.
