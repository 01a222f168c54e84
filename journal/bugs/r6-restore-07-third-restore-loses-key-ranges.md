# A restore from an abandoned history loses that history's key ranges

State: fixed.

A model tester read it from the code. The second restore removed the first one's `key_ranges`. After a third from a source of the first, its keys had the secrets of the original history: their own stopped working, and a lost one could fit.

**Fix.** A restore only appends. It overrides the abandoned ranges with one of history 0, so every history's list stays a prefix.

**Cost.** A few lines in `history.toml` for each such restore.

**Test.** `RestoreTest.keepsTheSecretsOfAHistoryThatALaterRestoreAbandoned`.
