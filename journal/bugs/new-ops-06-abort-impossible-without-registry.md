# new-ops-06: `upgrade abort` fails while the registry is down

State: fixed.

**Found by** an independent model tester.

**Symptom.** The command exited with "cannot read the registry" and asked no operator. The handoff needs no registry, so it took place.

**Cause.** The command read the announcement's id only from the registry, and waited for the certificate there.

**Fix.** Without a registry it takes the id from the active operators' status, and returns once they have logged `ABORT`. They post the
certificate when the registry returns. An announcement that the old cluster has not logged yet still cannot be aborted without the registry, but
cannot take effect without it either.

**Cost.** None.

**Test.** The system test `UpgradeTest.announcementSucceedsAlthoughAnswersOfTheRegistryAreLost`, in `checkAbortWithoutTheRegistry`.
