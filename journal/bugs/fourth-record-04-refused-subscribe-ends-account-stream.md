# fourth-record-04: a refused subscription ends the account stream

State: fixed.

Found by an independent model tester.

**Symptom.** `subscribe(ACCOUNT, 1)` timed out, and `watchAccount` then got no events and no notice.

**Cause.** The gateway ignores the market id of a private feed and the SDK did not, so its `Unsubscribe` at the timeout ended the running feed.

**Fix.** The SDK ignores it too. For the other feeds it refuses a market id beyond 16 bits, which the frame would truncate.

**Cost.** None.

**Tests.** `SubscriptionTest.ignoresTheMarketIdOfAPrivateFeed`, `refusesAMarketIdThatTheFrameWouldTruncate`.
