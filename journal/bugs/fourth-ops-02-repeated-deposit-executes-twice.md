# fourth-ops-02: a deposit that is repeated after an upgrade and an accepted loss executes again

State: open.

**Found by** an independent model tester, on real processes.

**Symptom.** A wallet's deposit is checkpointed, the cluster is upgraded, and both copies of the registry return to an earlier backup. `registry --accept-loss` lists the
deposit as `NOT restored`, and its repetition is a new deposit. The wallet pays both, so money is conserved.

**Cause.** The registry issues no receipts for checkpointed deposits, so a new operator has only each wallet's sum, without request ids
([new-registry-09](new-registry-09-old-deposits-not-debited.md)).

**Fix.** None was attempted, for lack of time. A new operator could fetch the latest covered receipts too. That would leave the deposits beyond the size limit of those files.

**Tests.** The expected failure `DepositRecoveryTest.repeatedDepositFromBeforeThePresentClusterHasNoEffect`.
