# With a retention, an empty list is an error although nothing has expired

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** On a new exchange with `retention_days = 365`, each empty list without a period was -1127, and `lucerna statement` exited with 6.

**Cause.** `HistoryReader` reported a gap whenever a query started before the retention, even if the exchange did not exist then. The web API could not tell that gap from lost history.

**Fix.** The index stores the time of the log's first entry, and the gap appears only once that has expired. It is marked, and a web list without a start covers the retention without an error.

**Cost.** Eight bytes in the index's progress row, which earlier releases ignore. An index of an earlier release takes the time from the archived log. A candle starts before the first entry, so its gap appears up to one interval earlier.

**Test.** `ScriptedHistoryTest.reportsNoGapBeforeTheFirstEntryHasExpired` and `HistoryCallTest.reportsExpiredRowsOnlyToACallThatAsksForTheirPeriod`.
`StatementSecretBackupTest.statementNamesTheGapThatHidesItsOpeningCash` got its gap from this bug, and now backdates the time in the index first.
`ScriptedHistoryTest` also has the cases of candles and of an earlier index.
