# engine-03: An outage of the gateways starts no grace period

State: fixed.

An independent model tester found it by stopping the only gateway for 15 s. The first price report then liquidated a solvent account,
which kept 9 of its 400.

Only a gap between batches counted as an outage, and a leader appends batches without gateways too.

Under rules version 4, a `ShardLostInput` that leaves no session connected marks the gateways as lost until the next login or request.
If they are lost and the last login or request is 5 s old, each batch starts the grace period again. The leader logs that input for a
silent shard, and a gateway logs it when it starts. A change of leader needed [another fix](new-core-03-leader-change-cancels-grace.md).

| Option | Result |
| --- | --- |
| Count 5 s without a connected session | It misses the first 5 s of the outage, in which the sessions still count as connected. A price source that logs in for each report would keep the grace period going for ever |
| Log no empty batches without a gateway | Timers, deposits and epoch ends would still close the gap |
| Use the loss of a shard | Chosen. It counts only while there is open interest, because a new exchange's gateways log it too |

**Cost.** The snapshot has two more fields. If the exchange has no other session and no request for 5 s, the loss or the start of one of several
gateways also starts a grace period, which delays the liquidation of solvent accounts by 30 s. Earlier rules keep the bug.

The test is `GatewayOutageScenarioTest`.
