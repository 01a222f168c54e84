# fifth-sdk-02: the order connection of a book watcher stays on a frozen gateway

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** A session with `cancelOnDisconnect` watched only a book, and its gateway was paused for 8 s. It reported `onCutOff` at 3 s,
but only its market data connection moved, and its order was cancelled (3 of 3 runs).

**Cause.** The fix of fourth-record-01 probes only connections with a subscription, and `MARKET` subscriptions belong to the second connection.

**Fix.** With `cancelOnDisconnect`, those subscriptions make the order connection probe and move too. It does not repeat the notice.

**Rejected option.** Forwarding the market data connection's notice would also move the order connection from a healthy gateway, since the two can use different ones.

**Cost.** One further small frame a second in each direction for such a session while it is idle.

**Test.** `SubscriptionTest.marketSubscriberMovesItsOrderConnectionFromASilentGateway`; `orderConnectionSendsNoProbeAfterTheLastMarketSubscription` is the control.
