# After a site's loss, one restart of a new operator blocks the upgrade

State: open.

**Found by** a model tester, on real processes. A site was lost while the new cluster was ready, and one of its two remaining operators restarted in the same epoch. It stayed `RECOVERING`, also after later checkpoints. The old cluster traded on.

**Cause.** The restarted operator's snapshot precedes the exclusion. An [inherited record](r6-record-lead-03-no-upgrade-while-a-site-is-lost.md) has no order with that snapshot, so the gateway counts as readmitted. Without a leader, the new cluster loads no later checkpoint.

**What a fix needs.** The record must carry its position in the source cluster's log. No fix was built.

**Test.** `DistantSitesTest.greenRestartsFromACheckpointThatPrecedesTheLossOfASite`, an expected failure.
