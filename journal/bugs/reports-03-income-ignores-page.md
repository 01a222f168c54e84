# reports-03: `v1/income` ignores `page`

State: fixed.

Found by an independent model tester, on real processes.

**How it shows.** `page=2` returned the first page with status 200. Paging by `startTime` cannot pass a millisecond with over 1,500 rows, so
a reconciliation missed rows. `lucerna statement` had all of them.

**Cause.** `HistoryCall.listRows` never reads `page`, and the call has no parameter for a first id.

**Fix.** The signed lists apply `page`: the gateway reads and drops the earlier rows, and waits for the read budget if it must. A `page` under 1
or beyond 100,000 skipped rows is error -1130.

**Cost.** A late page costs the reads of all earlier ones.

**Test.** `HistoryCallTest.refusesOrAppliesThePageParameterOfIncome`, `pagesThroughTheRowsOfOneMillisecond` and `refusesAPageNumberOutOfRange`.
