# With a retention, a withdrawal history with `endTime` was always refused

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With `retention_days = 365`, `withdraw/history?endTime=NOW&limit=1` was -1127 although the row was there.

**Cause.** [The fix for hidden gaps](r6-record-03-capital-history-hides-gap.md) compared the rows with the 10,000 that the call reads, not with its `limit`. Every retention is a gap.

**Fix.** Without `startTime`, the call returns the rows between the last gap and `endTime`, and is -1127 only if there is none. With `startTime`, `limit` such rows suffice.

**Cost.** A `startTime` before the end of a gap is still refused with fewer rows, or with `status`. That includes `startTime=0` under a retention, because of [an open bug](r6-ledger-08-retention-makes-empty-lists-errors.md).

**Test.** `HistoryCallTest.listsTheWithdrawalsSinceTheRetention`.
