# After going back, a restore does not warn that the earlier release cannot start

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** This is the rest of [r6-tools3-02](r6-tools3-02-restore-after-going-back-cannot-start.md). On separate hosts the units still name the earlier release, which refuses `first_engine_account_id` in `history.toml`. Starting the servers with this release avoids that. It was not run on separate hosts.

**Cause.** `restore` prints its warning only for `key_ranges`.

**Fix.** Every restore prints it. Each optional key is unknown to some earlier release, and 0.1.0 does not know the file.

**Cost.** It also appears when the earlier release could read the file.

**Test.** `RestoreTest.warnsThatAnEarlierReleaseCannotReadAnEngineAccountId`.
