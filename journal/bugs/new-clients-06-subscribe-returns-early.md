# new-clients-06: subscribe returns before the stream runs

State: fixed.

Found by an independent model tester.

**How it showed.** The events of an order placed after `ExchangeClient.subscribe(MARKET)` were missing in 9 of 10 rounds.

**Cause.** The call returned once the subscription was queued, before the market data connection had logged in.

**Fix.** It waits for the `SubscriptionReply`. A rejection throws `QueryRejected`; at the timeout the call withdraws the
subscription and throws `Refused`.

**Cost.** The call blocks for a round trip, and the first one for a login.

**Test.** `ExchangeClientTest`: `subscribeReturnsOnlyOnceTheStreamRuns`, `subscribeThrowsARejection`.
