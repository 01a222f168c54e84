# third-registry-01: a burst of transfers blocks the operators' receipts

State: fixed.

**Found by** an independent model tester. The fix of [new-registry-01](new-registry-01-changes-without-receipt.md) caused it.

**Symptom.** With 1,500 traders depositing at once, most deposits got 503 although every server ran. No money was lost.

**Cause.** The requests of one certificate ran in sequence. An operator's checkpoint, key change or abort waited for the journal behind all traders, and its receipts waited behind that.

**Fix.** An operator's reads and receipts, which append nothing, have a queue of their own. The leader's requests for deposits no longer wait either.

**Cost.** Two executing requests for each operator in place of one.

**Test.** `RegistryServerTest.blockedWriteOfAnOperatorDelaysNeitherItsReceiptsNorItsReads`.
In the tester's script all 4,130 deposits then succeeded.
