# review-02-false-claim-after-recovery: a gateway's false report of the announced generation retires an operator

State: open. It is fixed for an ordinary change of leader.

It remains from the fix of [review-02](review-02-one-frame-retires-cluster.md), whose author found it by reading the code. No known bug makes a gateway send such a report.

**Symptom.** After any change of leader during an announcement, one frame that named the announced generation as active retired the operator, across restarts. A report of another generation
stopped orders while the registry was down.

**Cause.** `SuccessorClaims` assumed that every new term can have lost `COMMIT`.

**Fix.** An ordinary election keeps every committed entry, and an operator with an old disk rejoins without a vote. Only a recovery query can lose one, and it raises the term by 2^24. So the report is
ignored unless the term has made such a step, or the operator has started, since the registry last had no announcement.

**What remains, and why.** After such a start or query, an operator whose disk lost `COMMIT` and one that never had it hold the same bytes, and get the same frame from a truthful and from a faulty gateway.
It must retire in the first case, or two clusters could trade. Only a proof that the new cluster signs would tell them apart, and the gateways of an earlier release, which serve during an upgrade,
cannot pass one on.

**Cost.** None.

**Tests.** `HandoffCoordinatorTest.ignoresClaimsOfAnActiveSuccessorAfterAnOrdinaryElection` passes. `ignoresAFalseClaimOfAnActiveSuccessorAfterARecoveryQuery` is an expected failure.
