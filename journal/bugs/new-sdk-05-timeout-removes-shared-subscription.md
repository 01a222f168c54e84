# new-sdk-05: the timeout of one subscribe call removes a later call's subscription

State: fixed.

Found by an independent model tester. A regression of 22c2ef0a, never released.

**How it showed.** Two of three operators were paused for 12 s. A blocking `subscribe` timed out after 10 s, and a call for the same market
that had started 7 s later lost its subscription: silently if it was non-blocking, and otherwise with a false `NOT_PERMITTED`.

**Cause.** The timeout task in `AsyncSession.startSubscription` removed a subscription that its call had created, even if later calls shared it.

**Fix.** A subscription counts the calls that made, joined or replaced it. A timeout withdraws one call, and the last one removes the subscription.

**Cost.** None.

**Tests.** `SubscriptionTest`: the two `timeoutOfOneCall…` tests and `withdrawsTheSubscriptionOnceAllOfItsCallsHaveTimedOut`.
