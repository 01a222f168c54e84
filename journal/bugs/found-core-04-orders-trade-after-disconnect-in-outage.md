# found-core-04: after an outage, the orders of a disconnected session trade long after its grace period

State: open.

It is fixed unless another gateway overtakes the disconnect. An independent model tester found it on real processes. It also explains earlier reports that cancel-on-disconnect did not fire during outages.

**How it showed.** A maker's connection broke while a majority was paused. Its bid filled 12.3 s later, directly after the outage. If the maker logged in
again first, the bid was never cancelled.

**Cause.** The grace period began when the `DisconnectInput` was logged, so its wait in the gateway did not count.

**Fix.** A gateway sends a `TimedDisconnectInput`, with the cluster's time of the disconnect, to a leader whose status names rules version 4. The engine
shortens the grace period by the delay beyond 1 s, and fires an overdue timer before the next input.

The first second is free because a client's next login waits in the same queues. Counting it would cancel the orders of a client that came back at once
during a failover or under load. An age instead of a time was rejected: it misses the wait in the socket of a paused leader.

**Cost.** One more input and one more field of the status. A client whose connection breaks during an outage loses its orders if its login cannot be
logged within the grace period and a second, even if it tried earlier. Earlier rules keep the bug.

**What remains.** After an outage, gateways resend in any order, and the engine cannot act on a disconnect that it has not received. Another gateway's taker can
still hit the orders in the moments before it, and a login there supersedes the connection, so that the disconnect is ignored and the orders stay. Cancelling at that
late disconnect was rejected in its simple form, because it would hit the new connection's orders too. It needs the time and the last order id of each login in the
session. Holding all orders until every gateway has resent would let one dead gateway stop trading for 5 s.

**Tests.** `TimerScenarioTest.overdueDisconnectCancelsBeforeTheNextInput`, `delayOfADisconnectBeyondOneSecondCountsTowardItsGracePeriod` and the gateway's
`TimedDisconnectTest`. `TimerScenarioTest.overdueDisconnectCancelsAfterALoginThatOvertookIt` shows the rest, as an expected failure.
