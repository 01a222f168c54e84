# handoff-04: An old operator reports intact certificates as damaged

State: open.

**Found by** an independent model tester.

**Symptom.** An operator of the old cluster that restarts after the new cluster's first checkpoint raises the alarm of a damaged
disk for each certificate of the new cluster that it holds.

**Cause.** `RegistryPublisher.acceptRegistered` stores a registered certificate of any cluster. At a start, `SnapshotStore`
accepts only those of its own cluster and of its source, and counts the rest as damage.

No fix has been tried yet.

**Test.** `CertificationTest.restartAfterAHandoffReportsNoDamage` is an expected failure.
