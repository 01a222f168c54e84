# With a retention, an empty list is an error although nothing has expired

State: open.

**Found by** a model tester, on real processes.

**How it showed.** On a new exchange with `retention_days = 365`, each empty list without a period was -1127, and `lucerna statement` exited with 6.

**Cause.** `HistoryReader` reports a gap whenever a query starts before the retention, even if the exchange did not exist then.

**Attempt.** With the time of the log's first entry in `IndexProgress`, the gap appeared only once that entry had expired, and the index tests passed. Candles kept the gap, because one can start before the first entry. It was left out, because `StatementSecretBackupTest.statementNamesTheGapThatHidesItsOpeningCash` gets its gap from this bug, and first needs a real one.

**Test.** `ScriptedHistoryTest.reportsNoGapBeforeTheFirstEntryHasExpired`, which is expected to fail.
