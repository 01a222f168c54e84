# A restarted majority waits for a missing gateway

State: open.

**Found by** a model's review of a documented limit.

**How it shows.** One operator and one gateway are down, and the other operators restart. They elect no leader if there are only two gateways, or if the gateway failed under 5 s earlier. That lasts until one returns, or `declare-lost` runs.

**Cause.** Only one gateway records a release, so a recovery needs every gateway that is not [excluded](../witness-set.md). An exclusion needs three gateways, and 5 s of silence.

**Possible fix.** Sync each release on a majority of the witnesses, with an archive or a registry replica as the third. That costs each order a further round trip between sites, and was not built.

**Tests.** `MissingWitnessTest.majorityServesWithOneOfTwoGateways` and `majorityServesAfterARestartJustAfterTheLossOfASite`, both expected failures.
