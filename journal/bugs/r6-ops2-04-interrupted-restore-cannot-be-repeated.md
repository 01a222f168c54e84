# An interrupted restore could not be repeated

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Under rules version 6, `restore` was killed while it installed its files. Its repetition and `cluster up` then failed with "key history.key_ranges is missing".

**Cause.** The TOML writer silently dropped tables below the first level, and `restore.toml` has the key ranges there.

**Fix.** It writes tables at any depth. A `restore.toml` of an earlier release, which lacks this release's keys, now opens too.

**Cost.** None.

**Test.** `RestoreTest.interruptedRestoreKeepsItsKeyRangesAndOneOfAnEarlierReleaseOpens`.
