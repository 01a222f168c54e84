# A restore that was corrected from the archive broke keys that the archive held

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The administrator restored a backup, and then the later archive with `--history-id`. Keys that owners had created between the two sources were listed, but got `BAD_PROOF`.

**Cause.** [The fix for reissued key ids](r6-ops-01-restore-reissues-key-ids.md) took a source without a history id to be of the present history, so it kept the key range of the abandoned restore.

**Fix.** The key ranges and the lineage check share one rule: such a source that ends before the last restore is of an earlier history.

**Cost.** `history.toml` has only the last restore's time. If a source without a history id is from before the last two restores, the range of the earlier one stays, and the source's keys in that range still need new secrets.

**Test.** `RestoreTest.keepsTheSecretsOfASourceWithoutAHistoryId`.
