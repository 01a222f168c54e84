# A registry backup to a slow volume stopped all transfers

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** No deposit was confirmed for 33 s of a backup of 36 s.

**Cause.** `VACUUM INTO` held SQLite's read lock while it wrote the copy, and a reader blocks every commit.

**Fix.** The backup reads one page of entries at a time, and holds no lock while it writes. It goes on to a later checkpoint if that has replaced the leaves meanwhile.

**Cost.** None measured.

**Test.** `JournalBackupTest`, and `BackupTest` for damaged sources.
