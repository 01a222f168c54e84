# clients-07: watchBook loops on a quiet market

State: fixed.

Found by an independent model tester.

**How it showed.** After the operators restarted, a book was read about 50 times a second, and one of several pages was never
reported.

**Cause.** An operator that has loaded a snapshot knows no sequence number of a stream without later events, and reports a gap for
every resume. At each gap the SDK subscribed again from the same number.

**Fix.** After a gap the book keeps its subscription, which has continued, and only reads its pages again.

**Cost.** None.

**Test.** `AsyncSessionTest.readsOneSnapshotAfterAGapAndKeepsTheSubscription`.
