# A gateway ignores an edited `shard_count`

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After an edit of `lucerna.toml` and `restart-gateways`, the gateways ran the old number. Only `doctor` reported the difference.

**Cause.** `Deployment.load` replaces the file's gateways with the manifest's, and does not compare them.

**Fix.** A gateway or archive refuses to start if its own entry differs from the manifest. `bundle`, `restart-gateways` and `upgrade run` refuse any difference before they stop a server. The message names the commands that make the change.

**Cost.** An edit that 9953d830 ignored must be undone before the upgrade. The number of shards changes only by replacing the gateway.

**Tests.** `ManifestTest.editedShardCountIsAppliedOrRefused` and `serverRefusesAnEditOfItsOwnEntry`.
