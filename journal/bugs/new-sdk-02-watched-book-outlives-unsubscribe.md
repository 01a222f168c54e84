# new-sdk-02: watchBook reports the book from before an unsubscribe

State: fixed.

Found by an independent model tester. A regression of 22c2ef0a, never released.

**How it showed.** After `watchBook`, `unsubscribe` and `subscribe`, a new `watchBook` callback got the old book, with a cancelled order.

**Cause.** `unsubscribe` kept the `BookSynchronizer`, which took any subscription of its market for its own.

**Fix.** `unsubscribe` removes the market's synchronizer and its callbacks at once.

**Cost.** None.

**Test.** `AsyncSessionTest.unsubscribeDiscardsTheWatchedBookAndItsCallbacks`.
