# `upgrade retire` of any cluster forgets an interrupted upgrade

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** The record of the upgrade is gone, so its repetition creates a further cluster.

**Cause.** The command deletes `pending-upgrade.toml` for every generation.

**Fix.** It deletes the record only for the record's cluster or that cluster's source, or if that cluster was never created.

**Cost.** None.

**Test.** `UpgradeChecksTest.retirementOfAnUnrelatedClusterKeepsAnInterruptedUpgrade` and `retirementOfItsClusterOrOfTheSourceEndsAnInterruptedUpgrade`.
