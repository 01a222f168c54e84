# found-core-04: after an outage, the orders of a disconnected session trade long after its grace period

State: fixed.

An independent model tester found it on real processes. It also explains earlier reports that cancel-on-disconnect did not fire during outages.

**How it showed.** A maker's connection broke while a majority was paused. Its bid filled 12.3 s later, directly after the outage. If the maker logged in
again first, the bid was never cancelled.

**Cause.** The grace period began when the `DisconnectInput` was logged, so its wait in the gateway did not count.

**Fix.** A gateway sends a `TimedDisconnectInput`, with the age of the disconnect, to a leader whose status names rules version 4. The engine
shortens the grace period by the delay beyond 1 s, and fires an overdue timer before the next input.

The first second is free because a client's next login waits in the same queues. Counting it would cancel the orders of a client that came back at once
during a failover or under load. The first version sent a time instead of an age, which caused [third-record-01](third-record-01-delayed-gateway-shortens-grace.md).

**Cost.** One more input and one more field of the status. A client whose connection breaks during an outage loses its orders if its login cannot be
logged within the grace period and a second, even if it tried earlier. Earlier rules keep the bug.

**A login that overtakes the disconnect.** It superseded the connection, so the disconnect was ignored and the orders stayed. After an outage the leader now logs the waiting
disconnects first ([found-engine-05](found-engine-05-taker-on-other-gateway-overtakes-disconnect.md)). That cannot help if only the maker's gateway was cut off. So a session also keeps the time and
the last order id of such a login, and the late disconnect voids the orders up to that id if the grace period had ended before the login. Cancelling all orders was rejected, because it would hit the
new connection's. This costs 16 bytes of state for each session, and those orders can disappear up to 5 s after the login.

**Tests.** `TimerScenarioTest.overdueDisconnectCancelsBeforeTheNextInput`, `delayOfADisconnectBeyondOneSecondCountsTowardItsGracePeriod`, `overdueDisconnectCancelsAfterALoginThatOvertookIt`,
`lateDisconnectCancelsOnlyOrdersFromBeforeALoginAfterTheGracePeriod`, and the gateway's `TimedDisconnectTest`.
