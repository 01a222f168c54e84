# The fence of a declaration rejects a later history

State: fixed. No release had the fence.

**Found by** a model tester, on real processes. Each case follows two `declare-lost` that lost nothing.

- fence3-01: the two declared operators ignored each other. Without the third, an intact majority did not trade, and `declare-lost` refused.
- fence3-02: an operator and its gateway were rolled back to between the declarations. All servers started, and the only operator with the last 50 acknowledged orders discarded them, with no alarm.
- fence3-03: a gateway that had missed the second declaration kept a recovery from ending.

**Cause.** The [fence](r6-cluster2-02-earlier-declaration-outranks-new-history.md) compared tags in terms. A tag cannot tell a successor of a history from an abandoned sibling, and it kept naming an operator that had rejoined.
Its tests had no rollback to between two declarations, and always kept a third operator running.

**Fix.** The fence is removed, and the clock orders two histories again.

**Cost.** [r6-cluster2-02](r6-cluster2-02-earlier-declaration-outranks-new-history.md) is open again. It needs a rolled-back majority, two declarations and a wrong clock.

**Tests.** In `AbandonedHistoryTest`: `twoDeclaredNodesFormAMajorityWithoutTheThird`, `rollbackToBetweenTwoDeclarationsLosesNoEntryOfAnAnsweringNode` and `witnessThatMissedADeclarationIsEvidence`.
`RandomizedDeclarationTest` mixes declarations, rejoins, rollbacks and wrong clocks. All failed with the fence.

**Runs.** Without the fence, the scripts of fence3-02 and fence3-03 passed in one run each, and that of fence3-01 in four of five. In the other, on an overloaded machine, the restarted gateway's process
ran but did not answer for 40 s. The operator waited for it, with the right alarm, and trading resumed after a restart. That run's logs were not kept, and the cause is unknown.
