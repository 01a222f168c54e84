# third-record-01: a gateway that gets the operators' messages late takes away the grace period

State: fixed.

An independent model tester found it on real processes. The first fix of [found-core-04](found-core-04-orders-trade-after-disconnect-in-outage.md) caused it.

**How it showed.** The operators' messages took 2 s to one gateway. A client left it and logged in at another 250 ms later, and its orders were cancelled.

**Cause.** The gateway dated the disconnect by its estimate of the leader's time, which is behind by the delay of the link. The engine took that error for a wait.

**Fix.** The gateway sends only the age, from its monotonic clock, and the leader dates it back from the receipt (`DisconnectTimes`). Any delay now lengthens the grace period. An age misses
the wait in the socket of a paused leader, but after such a pause the leader [asks for the disconnects again](found-engine-05-taker-on-other-gateway-overtakes-disconnect.md).
Adding the last round trip to the estimate was rejected: a status that arrives late carries an old one.

**Cost.** The leader copies a list of inputs once more if it has a disconnect.

**Tests.** `TimedDisconnectTest`, `DisconnectTimesTest`. The tester's script kept the order in 3 of 3 rounds.
