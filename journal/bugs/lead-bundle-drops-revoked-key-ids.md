# lead-bundle-drops-revoked-key-ids: a bundle undoes a merged list of revoked keys

State: fixed.

**Found by** an independent model tester, as a lead from the code. A test reproduced it.

**Symptom.** A bundle with the host's history id replaced `history.toml`, and so removed the ids that were merged into `revoked_key_ids` after a restore.

**Cause.** `RollbackCheck` compared only the history ids.

**Fix.** It refuses a bundle that lacks one of the host's ids, and names them.

**Cost.** The administrator's `history.toml` needs the merged list before such a host installs a bundle.

**Test.** `BundleTest.bundleOfTheSameHistoryRemovesNoRevokedKeyId`.
