# handoff-04: An old operator reports intact certificates as damaged

State: fixed.

**Found by** an independent model tester.

**Symptom.** An operator of the old cluster that restarts after the new cluster's first checkpoint raises the alarm of a damaged
disk for each certificate of the new cluster that it holds.

**Cause.** `RegistryPublisher.acceptRegistered` stores a registered certificate of any cluster. At a start, `SnapshotStore`
accepts only those of its own cluster and of its source, and counts the rest as damage.

**Fix.** At a start, a certificate with a valid checksum, of this exchange and of a generation outside the operator's lineage, is dropped without an
alarm. The operator reads it from the registry again.

**Cost.** None.

**Test.** `CertificationTest.restartAfterAHandoffReportsNoDamage`.
