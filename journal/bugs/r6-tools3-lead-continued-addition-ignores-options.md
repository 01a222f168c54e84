# A continued `add-gateway` ignores another `--shards` or `--site`

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** The command succeeds, and the gateway has the first attempt's shard count.

**Cause.** `PendingChanges.findAddition` compares only the hosts.

**Fix.** The repetition refuses a `--shards`, `--site` or `--preferred-site` that differs from the manifest, and changes nothing. Without those options it continues, because `cluster status` prints the command without them.

**Cost.** None.

**Test.** `InterruptedChangeTest.continuedAdditionAppliesOrRefusesAnotherShardCount` and `continuedAdditionRefusesOtherSitesButAcceptsEqualOrOmittedOptions`.
