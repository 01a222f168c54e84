# A filled order "does not exist" while only an archive with a new disk runs

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `GET v1/order` returned `FILLED`, then -2013, and `FILLED` again once the other archive was back.

**Cause.** Every gap from time 0 counted as expired history. A lost disk gives the same gap as a retention.

**Fix.** `HistoryReply` marks the gap of the retention with `isExpired`. Only that gap gives -2013, and any other -1127.

**Failed attempt.** Taking every gap that ended over 23 hours ago for a retention left the bug for an archive that lacked its start for longer.

**Cost.** An account with events in a gap gets -1127 for a client order id that never existed, until the gap is filled or has expired. The same holds for the retention while an archive of an earlier release answers.

**Test.** `HistoryCallTest.reportsAGapForAnOrderThatAReplacedArchiveMayLack`, `reportsAGapForAnOrderThatAnArchiveHasLackedForDays` and `reportsExpiredRowsOnlyToACallThatAsksForTheirPeriod`.
