# After the restore of a majority, a registry on an old disk pays a claim twice

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Two operators lost their disks, the third's host was down, and the registry returned to a copy from before a claim. About 20 s after `restore --accept-loss --id 0,1`, it paid that claim again. `restore` had printed that no paid withdrawal is affected.

**Cause.** [Waivers](r6-history-01-registry-closed-after-restore.md) counted as a majority of receipts after 15 s, and a backup held no receipt.

**Fix.** The waivers are deleted, and no timeout confirms a journal. A backup holds its operator's receipt and copy of the journal, and `restore` returns those entries.
While the running majority lacks receipts, the registry refuses and names the operators that have not answered. `declare-lost OPERATOR --accept-loss` gives one up, with the administrator's certificate.

Paying only the claims that no later entry can have paid was rejected. Any append to an old journal keeps the absent operator's entries from returning.

**Cost.** After the restore of only a majority, a registry that has restarted needs one more command. A backup is larger by the copy of the journal.
If the administrator gives up the only record of a payment, the wallet lacks that payment too, and the claim pays it once in the surviving journal.

On real processes, the script now gets 503. A copy that also runs `declare-lost` gets `paid=0`, from the backup's entries.

**Tests.** `JournalConfirmationTest.paysNoClaimAgainAfterTheRestoreOfAMajority` and `restoredMajorityConfirmsTheJournalOnceTheThirdOperatorIsDeclaredLost`, and `RestoreTest.backupHoldsTheReceiptAndTheJournal`.
