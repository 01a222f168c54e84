# ledger-10: The backup of a damaged copy succeeds and is unusable

State: fixed.

**Found by** an independent model tester.

**Symptom.** After one byte of an old entry changed on the disk, `registry --backup-to` exited with 0. No registry could start from
the file.

**Cause.** `VACUUM INTO` copies values without checking them, and the running registry compares only the last hash.

**Fix.** The command writes `FILE.partial`, verifies its structure, hash chain and attachment, and then renames it. So an interrupted
or failed backup leaves no `FILE`. The error says that a restart repairs the copy from the mirror.

**Cost.** A backup reads its result once more.

**Test.** `BackupTest`.
