# found-engine-05: after an outage, a taker on another gateway trades with the orders of a session that has left

State: open.

An independent model tester found it on real processes, in 5 of 8 rounds. It is what remains of
[found-core-04](found-core-04-orders-trade-after-disconnect-in-outage.md), and no fix caused it.

**Cause.** The disconnect waits in the maker's shard, and the taker's order in its own. Nothing orders their resends to the new leader. With several shards, most takers are in another queue.

**Fix.** No fix has been tried yet. The one to try: after an outage, the leader logs other requests only once each connected shard has resent its queue, with a short timeout. It
lengthens every such failover by the slowest shard's round trip. A dead-man switch has no such race, because its deadline is in the state.

**Cost.** None so far.

**Test.** `TimerScenarioTest.overdueDisconnectCancelsAfterALoginThatOvertookIt` is an expected failure. It shows the same race with a login in place of the taker's order.
