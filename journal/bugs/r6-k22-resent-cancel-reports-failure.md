# A resent cancel reports -2011 although it cancelled the order

State: open.

This was a documented limit. Binance's SDK sends a `DELETE` again after 1 s without a reply, and reports the second reply.

**Fixed at one gateway,** which is where that SDK resends. `RecentCancels` keeps each successful cancel for 12 s, under its call's signature and its order. A resend still executes, and only its `ORDER_NOT_OPEN`
becomes the stored success. A call that is signed again gets -2011, as on Binance. The cost is one map entry for each web cancel.

**Open.** A resend that a proxy routes to another gateway, or that follows a restart, still gets -2011. The engine would have to know the call's signature.

**Rejected.** Comparing the cancel's time with the call's `timestamp` needs no state, but fails if the client's clock is a few milliseconds ahead. Repeating whole replies would
skip the second of two cancel-all calls that were signed in one millisecond.

**Tests.** `CallEffectTest.answersAResentCancelWithItsFirstSuccess`, and `answersACancelThatIsResentToAnotherGatewayWithItsFirstSuccess`, which is expected to fail.
