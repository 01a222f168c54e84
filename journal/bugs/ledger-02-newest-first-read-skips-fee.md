# ledger-02: a newest-first ledger read skips a fee

State: fixed.

Found by an independent model tester, on real processes.

**How it shows.** An account paid one fee, and then had 10,000 fills without a fee. The ledger, newest first, and `v1/income` lacked the fee
and named no gap. `lucerna statement` for a later period printed the cash from before the fee.

**Cause.** `PageBuilder` ends a page after 10,000 scanned rows, with the next stored row's key as the cursor. The fee of that fill has the
following ordinal, so a descending read discards it as lying before the cursor.

**Fix.** At the scan limit the cursor is the key of the row's first message in the query's direction. The property test found the same
mistake for a run of events, which the real scan limit cannot reach.

**Cost.** None. An archive of an earlier release understands the new cursor, but still gives the wrong one itself.

**Test.** `ScriptedHistoryTest.readsAFeeAtTheScanLimitOfAPageInBothDirections`, and the seeded `HistoryPagingTest`, which gives each page a
random size, scan limit and archive.
