# A registered checkpoint was lost for good in a rollback just after it

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The registry gave a proof for an epoch, and was returned to an old disk within 200 ms. That epoch never came back.

**Cause.** The registry showed a checkpoint before any operator had copied its entry, and the operators then deleted its leaves.

**Fix.** The [one rule for all routes](r6-ledger-05-deposit-credited-without-receipt.md) covers the registration and every read of a checkpoint.

**Cost.** A registration waits for two renewals.

**Test.** `ReceiptQuorumTest.showsACheckpointOnlyOnceAMajorityHasItsReceipt`.
