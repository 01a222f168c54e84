# The registry answered reads from old disks

State: fixed.

**Found by** an earlier model review, and shown on real processes by a model tester.

**How it showed.** With one replica lost, one rolled back and the operators down, a confirmed deposit was missing from the list.

**Cause.** Only changes waited for the operators' receipts.

**Fix.** The [one rule for all routes](r6-ledger-05-deposit-credited-without-receipt.md) covers reads. A balance proof is exempt, because it names its signed epoch. After a failover or a rollback it [can still be of an earlier epoch, or missing](r6-record5-03-balance-proof-goes-back.md).

**Cost.** After a start or an election, reads get 503 until a majority of the operators runs.

**Test.** `JournalConfirmationTest.answersNoReadFromAnUnconfirmedJournal`.
