# fourth-ops-02: a deposit that is repeated after an upgrade and an accepted loss executes again

State: fixed.

The last case, in which no operator returns any receipt, is [fixed through the log](r6-k07-deposit-repeats-after-accept-loss.md).

**Found by** an independent model tester, on real processes.

**Symptom.** A wallet's deposit is checkpointed, the cluster is upgraded, and both copies of the registry return to an earlier backup. `registry --accept-loss` lists the
deposit as `NOT restored`, and its repetition is a new deposit. The wallet pays both, so money is conserved.

**Cause.** The registry issues no receipts for checkpointed deposits, so a new operator had only each wallet's sum, without request ids
([new-registry-09](new-registry-09-old-deposits-not-debited.md)).

**Fix.** Each wallet's total also has its latest 100 deposits and the range of all its request ids (`WalletRequests`). A repetition of one of those deposits returns its first
result. If they do not add up to what the wallet has lost, every other id in the range is refused. Keeping all ids was rejected, because a trader could fill the
operators' log volumes. Fetching the latest covered receipts was rejected, because one busy wallet would displace the ids of all others.

The search for the same mistake found another: the receipt of an operator that had missed an acceptance restored a request that was repeated meanwhile. That entry is now `NOT restored`.

**What remains.** If the receipts are lost with both copies of the registry, no disk has the request id, so a repetition equals a new request. The log has no request ids.

**Cost.** Two tables, whose rows an earlier release cannot replay. Up to about 8 kB for each wallet on each operator. A wallet that has lost more than 100 such deposits, or whose
deposits are beyond the first 100,000 of one acceptance, must choose its ids outside the range for good, so most random ids are refused.

**Tests.** `DepositRecoveryTest.repeatedDepositFromBeforeThePresentClusterHasNoEffect`, `answersTheLatestCheckpointedDepositsOfAWalletAndRefusesItsOlderIdsAfterEachLoss` and the two tests after it.
