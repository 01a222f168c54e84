# After a site's loss, one restart of a new operator blocks the upgrade

State: fixed.

**Found by** a model tester, on real processes. A site was lost while the new cluster was ready, and one of its two remaining operators restarted in the same epoch. It stayed `RECOVERING`, also after later checkpoints. The old cluster traded on.

**Cause.** The restarted operator's snapshot precedes the exclusion. An [inherited record](r6-record-lead-03-no-upgrade-while-a-site-is-lost.md) has no order with that snapshot, so the gateway counts as readmitted. Without a leader, the new cluster loads no later checkpoint.

**Fix.** The old cluster's leader says in its status that it takes inputs. The new cluster has then released nothing, so it skips the search for readmissions. It still needs the records of a majority of the gateways.

**Rejected.** A position in the record would change the gateways' witness file.

**Cost.** One byte in `SourceStatus`. An old cluster of an earlier release does not send it.

**Test.** `DistantSitesTest.greenRestartsFromACheckpointThatPrecedesTheLossOfASite`, which was an expected failure.
