# A continued `add-gateway` ignores another `--shards` or `--site`

State: open.

**Found by** a model tester, by reading.

**How it showed.** The command succeeds, and the gateway has the first attempt's shard count.

**Cause.** `PendingChanges.findAddition` compares only the hosts.

**Possible fix, not tried.** Refuse options that differ from the manifest.

**Test.** `InterruptedChangeTest.continuedAdditionAppliesOrRefusesAnotherShardCount`, expected to fail. `--site` has no test.
