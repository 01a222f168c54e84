# reports-03: `v1/income` ignores `page`

State: open.

Found by an independent model tester, on real processes.

**How it shows.** `page=2` returned the first page with status 200. Paging by `startTime` cannot pass a millisecond with over 1,500 rows, so
a reconciliation missed rows. `lucerna statement` had all of them.

**Cause.** `HistoryCall.listRows` never reads `page`, and the call has no parameter for a first id.

**Fix.** No fix has been tried yet.

**Test.** `HistoryCallTest.refusesOrAppliesThePageParameterOfIncome` is an expected failure.
