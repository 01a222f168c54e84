# clients-06: a lagging follower ends the depth subscriptions of a new market

State: fixed.

Found by an independent model tester. This is the gateway's part; the web API's part is `clients-06-web`.

**How it showed.** With a follower paused during a listing, `Subscribe(DEPTH)` got `REJECTED` although the listing had been acknowledged.

**Cause.** `DepthFeed` took the `UNKNOWN_MARKET` of a follower or relay as final.

**Fix.** After such an error the shard asks the leader, whose answer is linearizable. It rejects only if the leader does not know the
market either, and only the subscriptions made before that query. Otherwise it asks its source again every 20 ms.
A comparison with the position in the leader's status would not do: that is up to 50 ms old, and a relay's replies have no position.

**Cost.** A rejection takes one more round trip, and waits while there is no leader.

**Tests.** `FeedContinuityTest.keepsADepthSubscriptionWhileItsSourceLagsBehindTheListing` and
`rejectsOnlyTheDepthSubscriptionsThatPrecedeTheQueryToTheLeader`. The reproduction had no rejection in 16 rounds with a pause.
