# A filled order "does not exist" while only an archive with a new disk runs

State: open, except for the first 23 hours of the new disk.

**Found by** a model tester, on real processes.

**How it showed.** `GET v1/order` returned `FILLED`, then -2013, and `FILLED` again once the other archive was back.

**Cause.** Every gap from time 0 counted as expired history. A lost disk gives the same gap as a retention.

**Partial fix.** A retention is at least a day, so a gap that ended within the last 23 hours is -1127. For an older gap the answer stays -2013, with the archive's start in `msg`. Refusing those too would take -2013 from every exchange with a retention for good. A full fix needs a mark for the retention's gap in `HistoryReply`, which was not tried.

**Cost.** For 23 hours after an archive starts without the earlier history, an order that never existed is -1127 there.

**Test.** `HistoryCallTest.reportsAGapForAnOrderThatAReplacedArchiveMayLack`, and `reportsAGapForAnOrderThatAnArchiveHasLackedForDays`, which is expected to fail.
