# `upgrade retire` of any cluster forgets an interrupted upgrade

State: open.

**Found by** a model tester, by reading.

**How it showed.** The record of the upgrade is gone, so its repetition creates a further cluster.

**Cause.** The command deletes `pending-upgrade.toml` for every generation.

**Possible fix, not tried.** Delete it only for the record's cluster or that cluster's source.

**Test.** `UpgradeChecksTest.retirementOfAnUnrelatedClusterKeepsAnInterruptedUpgrade`, expected to fail.
