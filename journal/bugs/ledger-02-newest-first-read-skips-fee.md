# ledger-02: a newest-first ledger read skips a fee

State: open.

Found by an independent model tester, on real processes.

**How it shows.** An account paid one fee, and then had 10,000 fills without a fee. The ledger, newest first, and `v1/income` lacked the fee
and named no gap. `lucerna statement` for a later period printed the cash from before the fee.

**Cause.** `PageBuilder` ends a page after 10,000 scanned rows, with the next stored row's key as the cursor. The fee of that fill has the
following ordinal, so a descending read discards it as lying before the cursor.

**Fix.** No fix has been tried yet.

**Test.** `ScriptedHistoryTest.readsAFeeAtTheScanLimitOfAPageInBothDirections` is an expected failure.
