# A gateway ignores an edited `shard_count`

State: open.

**Found by** a model tester, on real processes.

**How it showed.** After an edit of `lucerna.toml` and `restart-gateways`, the gateways ran the old number. Only `doctor` reported the difference.

**Cause.** `Deployment.load` replaces the file's gateways with the manifest's, and does not compare them.

**Possible fix.** Refuse the difference, and add a command that changes the number. There was no time to attempt it.

**Test.** `ManifestTest.editedShardCountIsAppliedOrRefused`, an expected failure.
