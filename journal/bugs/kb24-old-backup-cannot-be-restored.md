# kb24-old-backup: a backup cannot be restored once a later checkpoint is registered

State: fixed.

**How it shows.** `restore` refuses the backup, so a backup covers the loss of all disks only until the next checkpoint. An archive does not
have this limit.

**Cause.** The refusal is deliberate: the vault may have paid withdrawals against the later checkpoint, which the old state still counts as balances.

**Why a backup alone cannot give right balances.** Of the later checkpoint, the registry keeps digests and each account's withdrawn total. Let A, B and C have 100 each
in the backup. In one history A then wins 100 from B, in another from C, and in both A withdraws 200. The backup and the withdrawn totals are the same, and
the vault holds 100, which belongs to C in the first history and to B in the second. A restore that debits the withdrawals leaves A at -100 and owes 200.
Any rule for that deficit takes money from an account that a signed, registered checkpoint says has it. The digest tells the histories apart, but cannot be
inverted. Even without withdrawals, the restored state would contradict a checkpoint that is promised to be final.

**Fix.** `restore BACKUP --archive ARCHIVE` continues the backup with the archive's log (`ContinuedHistory`), and the result must replay to the registered
checkpoint. The archive's entries take precedence, because a backup can end with uncommitted ones. Choosing a local archive by default was rejected:
every host must restore the same history, and two hosts can have different archives.

**Cost.** Without that log the backup is still refused. So it is if the archive lags behind the registered checkpoint when every operator's disk is lost.

**Test.** `BackupRunbookTest.oldBackupAndAnArchivesLaterLogRestoreAClusterThatLostEveryDisk` and `ContinuedHistoryTest`.
