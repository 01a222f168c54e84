# After the restore of a majority, the registry stayed closed

State: fixed.

**Found by** a model tester, on real processes. The [removal of `--confirm-journal`](r6-k03-confirm-journal-pays-twice.md) caused it.

**How it showed.** One operator was lost with its key, and another lost its disk. After a restore of two, orders were acknowledged, but the registry refused every read, checkpoint and transfer for good.

**Cause.** The registry needed a majority of receipts or an answer from every operator, and a restore follows the loss of a majority's disks.

**Fix.** `restore --accept-loss` gives each restored operator without a receipt a waiver, which its first receipt replaces. The registry counts a waiver toward the majority 15 s after it first sees it, so an operator that starts with a real receipt is heard first.
Copying the source's receipt was rejected: a host that restores a backup has none.

**Cost.** Suppose that the registry's replicas are on old disks too, and that the only operator with a later receipt is down and on a host where `restore` did not run. The registry then goes on without those entries, and could [pay a claim again](r6-late-03-waiver-pays-claim-twice.md), until that operator returns.
A restore with every operator already had that risk if every receipt was lost.

**Tests.** `JournalConfirmationTest.restoredMajorityConfirmsTheJournalWithoutTheLostOperator`, `waiversLeaveTimeForAnOperatorWithAReceipt`, and `RestoreTest.waivesOnlyTheMissingReceiptsOfTheRestoredOperators`.
