# Four leads in the gateway and the operator

State: fixed.

**Found by** a model tester, by reading.

| Lead | Fix | Cost | Test |
| --- | --- | --- | --- |
| Between distant sites, a held request got an unknown outcome before the majority counted as lost, and executed later | A request that has not left the shard waits for that decision, and is refused | Its answer takes up to eight round trips, at most 2 s | `OutcomeTest.refusesHeldRequestsWhenTheMajorityIsLostBetweenDistantSites` |
| At a full shard, a read-only key could replace its owner's connection and fire cancel-on-disconnect | Such a key replaces no connection with that flag | The shard then exceeds its limit, within the bound on waiting logins | `FullShardTest.aReadOnlyKeyReplacesNoConnectionWithCancelOnDisconnect` |
| A leader with a stalled engine chose the follower that had been ahead, even a stopped one | Raft chooses among the active voters | None | `ImpairedOperatorTest.leaderWithAStalledEngineIsReplacedAfterTheLossOfAnyFollower`, which also passed before: no stay of the leader was shown |
| Two slow clocks of four counted as a certain median | `MedianClock` already required the middle clocks to agree | None | No new one |
