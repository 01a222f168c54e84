# Gateway leases

**Problem.** 19 bugs concerned outages and lost gateways. The leader looked for each kind of fault, so each new kind, and each overlap of two, needed another case:
a backlog timer after a pause, the age of a refusal, a recovery state machine, a minimum tenure and a separate detector of exits. The engine inferred outages a second
time from lost shards, and visited every session ever created for each loss.

**Design.** Two leases replace those cases. Both need evidence of success, and neither knows causes.
- `ShardLease` decides when a shard's sessions end. It runs only while the log advances.
- `ServiceLease` decides whether there is an outage. Its renewal passes through the log, with whatever entry comes next.

One lease cannot do both: a shard with a stalled disk must keep its sessions for 5 s, and must stop counting as service at once.

| Option | Result |
| --- | --- |
| Shards log renewals, and the engine expires leases | Not built. Released gateways send none, and rules 2 to 4 need the leader to log losses, so the leader would keep a second mechanism |
| The leader logs a mask of the shards that it hears | Not built, for the second reason. The engine cannot see a stall either: the leader goes on appending idle batches during one |
| The leader holds the leases, and logs only expiries | Chosen. One mechanism serves all rules, with no new state in snapshots. An idle exchange still appends 20 batches in 10 s |

**A late login.** A silent gateway cannot report a disconnect, so the client does: `Absence` is the time since it knew its connection to be lost. The time of the last contact
was rejected. The SDK leaves a paused gateway after 2 s, so each such move would cancel the orders. The first second is free, as for a late disconnect, because
a failover can cost a login attempt. A field of `Login` was rejected, because earlier gateways and leaders check requests exactly.

**What stays.** `DisconnectBarrier` orders the disconnects of running shards before other shards' orders, which no lease can do. The cancel by a disconnect that a login overtook
still serves clients that send no `Absence`.

**Wrong guess.** One remaining time per shard seemed enough. But the close of the control link can prove an exit later, and the grace period counts from the close of the order link.

**Lines.** The proposal hoped to delete 750 together with the clocks. The operator's part grew from 197 lines to 239, of which about 30 came from `OrderPort`. `OutageGrace` fell from 84 to 57,
and 45 lines in `LegacyGatewayLoss` serve only rules version 4.
