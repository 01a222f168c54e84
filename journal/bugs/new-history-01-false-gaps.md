# new-history-01: false and hidden gaps

State: fixed.

An independent model tester suspected the first two from the code. Tests reproduced them, and `HistoryPagingTest` found the third.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An account whose last event was in one hole got a gap at every later hole | `HistoryWriter` only looked for that event's row | It also compares the sequence number with that of the account's last opening balance |
| `EVENTS` listed every gap, whatever `fromId` was | The gaps were selected by time alone | A hole is listed only if its last sequence number reaches `fromId`. Each run of events stores its time, so the retention is listed only for expired events |
| `EVENTS` with a period omitted the gaps outside it, but returned the events around them | The period narrowed the gaps and not the rows | It is ignored for both |

**Cost.** None. Runs that an earlier release wrote have no time, and keep the retention's gap.

**Test.** `ScriptedHistoryTest.reportsOnlyTheHolesThatHideAnEventOfTheQuery`, `reportsExpiryOnlyToAQueryForExpiredEvents` and `HistoryPagingTest`.
