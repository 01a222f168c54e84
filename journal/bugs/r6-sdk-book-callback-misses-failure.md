# A `watchBook` callback is not told when its market data session fails

State: fixed.

**Found by** a model, while fixing [a slot collision](r6-clients-13-market-data-slot-collision.md).

**How it showed.** The callback gets no more updates. Only the session's listener learns of it, as a rejected subscription, so a client without a listener keeps a frozen book.

**Cause.** `watchBook` took only a callback for updates.

**Fix.** An overload takes a callback for the failure of the book, of the market data session or of the session itself. Without one, the failure is logged as an error.

**Cost.** A program must pass the callback to react.

**Test.** `SubscriptionTest.reportsAWatchedBookAsRejectedWhenItsConnectionFailsAndCanWatchItAgain` and `reportsTheFailureOfItsSessionToEachOpenBookCallback`.
