# found-engine-05: after an outage, a taker on another gateway trades with the orders of a session that has left

State: fixed.

An independent model tester found it on real processes, in 5 of 8 rounds. It is what remains of
[found-core-04](found-core-04-orders-trade-after-disconnect-in-outage.md), and no fix caused it.

**Cause.** The disconnect waits in the maker's shard, and the taker's order in its own. Nothing orders their resends to the new leader. With several shards, most takers are in another queue.

**Fix.** If the next entry would follow the last by over 1 s, the leader appends nothing until each shard has sent its waiting disconnects (`DisconnectBarrier`, `DisconnectReport`), and logs those first.
The gap in the log covers every kind of outage: an election, a restart, and a pause of a leader that stays one. After a shorter gap no disconnect is overdue, so an ordinary failover does not wait.

Waiting for each shard's whole resend was not enough: the takers' inputs would still stand before the disconnects in the leader's queue. Only the disconnects of sessions with `cancelOnDisconnect` move ahead,
because the requests that they overtake are then ignored.

**Cost.** Such an outage lasts one round trip longer, or 400 ms while a gateway is down or runs an earlier release. One message and one field of the status. A shard that misses those 400 ms is
a [silent gateway](x6-silent-gateway.md).

**Test.** `CancelOnDisconnectTest.takerDoesNotOvertakeADisconnectThatWaitedThroughAnOutage`. The tester's script had no fill in 8 rounds.
