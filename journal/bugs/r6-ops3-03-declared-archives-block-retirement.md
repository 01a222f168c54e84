# `upgrade retire` waits for archives that are declared lost

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After `declare-lost archives` and a handoff, `upgrade retire` asked for that declaration again.

**Cause.** The check waited for the watermark, which then advances only at an epoch's end.

**Fix.** The declaration suffices if the new cluster's leader reports it.

**Cost.** None: the declaration has given up that history.

**Test.** `UpgradeChecksTest.retiresAClusterOnceTheLeaderKnowsThatTheArchivesAreLost`.
