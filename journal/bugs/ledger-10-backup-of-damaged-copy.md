# ledger-10: The backup of a damaged copy succeeds and is unusable

State: fixed.

**Found by** an independent model tester.

**Symptom.** After one byte of an old entry changed on the disk, `registry --backup-to` exited with 0. No registry could start from
the file.

**Cause.** `VACUUM INTO` copies values without checking them, and the running registry compares only the last hash.

**Fix.** The command writes `FILE.partial`, verifies its structure, hash chain and attachment, and then renames it. So an interrupted
or failed backup leaves no `FILE`. If the local copy is damaged, the command warns and copies the mirror.

The first version only failed, which left the administrator without a backup until the next restart.

**Cost.** A backup reads its result once more.

**Test.** `BackupTest`.
