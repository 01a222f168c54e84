# kb24-old-backup: a backup cannot be restored once a later checkpoint is registered

State: open.

This is a documented limit.

**How it shows.** `restore` refuses the backup, so a backup covers the loss of all disks only until the next checkpoint. An archive does not
have this limit.

**Cause.** The refusal is deliberate: the vault may have paid withdrawals against the later checkpoint, which the old state still counts as balances.

**Why no fix gives right balances.** Of the later checkpoint, the registry keeps digests and each account's withdrawn total. Let A, B and C have 100 each
in the backup. In one history A then wins 100 from B, in another from C, and in both A withdraws 200. The backup and the withdrawn totals are the same, and
the vault holds 100, which belongs to C in the first history and to B in the second. A restore that debits the withdrawals leaves A at -100 and owes 200.
Any rule for that deficit takes money from an account that a signed, registered checkpoint says has it. The digest tells the histories apart, but cannot be
inverted. Even without withdrawals, the restored state would contradict a checkpoint that is promised to be final.

**Cost.** Without an archive or a surviving operator, the exchange cannot be restored from such a backup. Registered withdrawals can still be claimed.

**Test.** `StatementSecretBackupTest.restoreAcceptsABackupFromBeforeTheLatestCheckpoint` is an expected failure. `SnapshotRecoveryTest`
asserts the refusal.
