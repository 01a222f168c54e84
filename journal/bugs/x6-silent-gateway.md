# x6-silent-gateway: cancel-on-disconnect fires up to 5 s late after a gateway's death

State: fixed. This file covers a gateway whose process ends, and a client that logs in late. [A later fix](r6-k12-silent-gateway-lets-orders-trade.md) covers a silent one.

A model reviewer found that two pages of the manual disagreed. The promise was first weakened to match the code.

**Cause.** The leader treated a closed link like a silent one. It waited 5 s, and the grace period began only then.

**Fix.** If the link of a shard that was answering closes, and the shard does not reconnect within 750 ms, the leader logs a `TimedShardLostInput`. That time counts toward the grace period, so
the orders are cancelled 750 to 850 ms after the close. Only time in which the leader takes orders counts, because no client can log in otherwise.

**What remained, and why.** A gateway that loses power sends nothing, like one that is paused or cut off while its clients' connections last. The manual promises to cancel after 750 ms in the first case
and not to cancel in the others, and the operators see the same in both. So no timeout keeps both promises. One of 750 ms would end every session of a gateway at each longer pause, before the SDK,
which waits 2 s for a silent gateway, can move. A gateway that ends while the operators are paused or down looks like one that is slow to reconnect. `shard_timeout_ms` sets the limit, and a dead-man switch does not
depend on any gateway.

A late login elsewhere [kept the orders](third-engine-03-late-disconnect-cancels-long-after-login.md). Under rules version 5 the client [reports its absence](../gateway-leases.md).

**Runs.** On real processes, at a load average of over 200, the leader logged the loss 760 to 810 ms after the close in 7 of 7 kills. The process took 100 to 250 ms to exit. In an earlier run, which kept no log, a taker still
filled 1.1 s after the signal in 1 of 3 kills; a slower exit would explain that.

**Cost.** One input under rules version 4. After a gateway's crash its clients have the grace period to log in again, and no longer 5 s more. A running gateway whose working links the network resets, and that
cannot reconnect for 750 ms, loses its sessions. The first version also caught a gateway that closed its links itself: [third-gateway-04](third-gateway-04-running-gateway-counts-as-stopped.md).

**Tests.** `CancelOnDisconnectTest`, `ShardLeaseTest` and `TimerScenarioTest.timeSinceTheExitOfAShardCountsTowardTheGracePeriod`.
`loginElsewhereKeepsTheOrdersOnlyAfterABriefAbsence` failed without the report. 
