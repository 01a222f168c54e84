# A key change took the number of a lost deposit, which could then never return

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Only the leader had the receipt of a deposit that it had credited. It was down during a rollback of all replicas, and a key change took that entry's number. When it returned, the registry stopped for good.

**Cause.** The leader credited on its own receipt alone. The registry admitted changes although a deposit cursor proved a loss. And any entry that only a minority had stored, such as a checkpoint, stopped the registry once another replaced it.

**Fix.** Under the [one rule for all routes](r6-ledger-05-deposit-credited-without-receipt.md), nobody sees such an entry. A cursor beyond the journal now stops every route, at any time.
`AbandonedBranches` voids a receipt whose entries the journal has replaced, once a majority's receipts match the journal. A receipt that continues the journal still returns its entries.
The leader now polls deposits even while the registry refuses its other calls, because the registry may be waiting for its cursor.

**Cost.** If operators of the majority were rolled back together with all replicas, the replaced entries may have been shown. The registry then logs a warning where it used to stop; it could not get them back either way. A replica of an earlier release cannot apply the entry that voids a receipt.

**Test.** `JournalConfirmationTest.voidsEntriesThatOnlyAMinorityStoredOnceOthersReplaceThem` and `movesNoMoneyUntilTheJournalCoversTheLeadersDeposits`.

The tester's script waited for the credit that no longer happens. An adapted copy waits for the leader's receipt, and requires that the registry goes on without a manual step and credits the repetition once.
