# A restore from an operator changes fills after the last checkpoint

State: fixed.

A model tester showed it on real processes. A log of 9953d830 had a fill that a [stale cache](r6-engine-01-leverage-cache.md) allowed. After `restore` from an operator or a backup, that fill was gone and another had a new price, with no warning.

**Cause.** An operator's log has no hash after the last checkpoint. Its file `released-outputs` has one, but backups and restores did not copy it.

**Fix.** Both copy that file if the log has its entry. The restored operators check their replay as after a restart: they find the waivers, or refuse to serve.

**Cost.** A replay that differs shows only when the operators start, and not in `restore`. A backup by an earlier release lacks the file, and so does a log that ends before its entry.

**Test.** `BackupWriterTest.keepsTheHashOfTheReleasedOutputsIfTheLogHasItsEntry`. A restore copies its source with the same method.
