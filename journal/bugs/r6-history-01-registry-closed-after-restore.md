# After the restore of a majority, the registry stayed closed

State: fixed.

**Found by** a model tester, on real processes. The [removal of `--confirm-journal`](r6-k03-confirm-journal-pays-twice.md) caused it.

**How it showed.** One operator was lost with its key, and another lost its disk. After a restore of two, orders were acknowledged, but the registry refused every read, checkpoint and transfer for good.

**Cause.** The registry needed a majority of receipts or an answer from every operator, and a restore follows the loss of a majority's disks.

**Fix.** `declare-lost OPERATOR --accept-loss` lets the registry go on without that operator, once a majority has answered. The registry's alarm names the command.

**Failed attempt.** `restore` gave each restored operator a waiver, which counted as a receipt after 15 s. A registry on old disks then [paid a claim again](r6-late-03-waiver-pays-claim-twice.md).

**Cost.** Settlement waits for that command.

**Test.** `JournalConfirmationTest.restoredMajorityConfirmsTheJournalOnceTheThirdOperatorIsDeclaredLost`.
