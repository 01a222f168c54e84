# A `watchBook` callback is not told when its market data session fails

State: open.

**Found by** a model, while fixing [a slot collision](r6-clients-13-market-data-slot-collision.md).

**How it showed.** The callback gets no more updates. Only the session's listener learns of it, as a rejected subscription, so a client without a listener keeps a frozen book.

**Cause.** `watchBook` takes only a callback for updates.

**Not tried yet.** It needs a callback for failures, which changes the API.

**Test.** None fails, because the API has nothing to assert. `SubscriptionTest.reportsAWatchedBookAsRejectedWhenItsConnectionFailsAndCanWatchItAgain` covers the listener.
