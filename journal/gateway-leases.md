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

## Independent test

A model tester ran makers with cancel-on-disconnect on real processes: this SDK, those of all three releases, and a client that never reconnects. The load was 200 orders a second, at load averages of 36 to 190.
It killed, paused and partitioned gateways and operators, stalled all disks for 0.2 to 8 s, paused the SDKs and handed off. It also ran the gateways of 4cf8e2c and b9a7f895 with new operators, under rules 3 and 4.
A kill cancelled after 0.82 to 0.86 s, or 1.59 s under rules 3, and a silence after 5.8 s. Six outages of over 5 s each gave a grace period, and three shorter ones gave none.

| Find | Fix | Test |
| --- | --- | --- |
| A lease ran for only 150 ms of each sync. With syncs of 400 ms, a partition cancelled after 9.8 s, against 5.8 s in b9a7f895 | The log is stalled after the admission's 700 ms. Three runs then took 7.8, 5.8 and 5.8 s; the first was at a load average of 102 | `CancelOnDisconnectTest.slowLogDoesNotDelayTheCancel` |
| A full log has no outstanding entry, so leases ran on | It counts as stalled | `ShardLossTest.timeInWhichTheLogIsFullDoesNotExpireALease` |
| If the leader died before it logged an outage, one of 5.1 s started no grace period, and a solvent account was liquidated | A new leader counts up to 2 s of the silence that it measured as a follower | `OutageGraceTest.outageCountsFromItsStartIfTheLeaderIsKilledBeforeItNotices` |
| Operators that paused for 0.8 s missed a gateway's report of its stalled disk, took the close of its links for an exit, and cancelled. So did b9a7f895 | Such a gateway keeps its control link | `CancelOnDisconnectTest.ordersStayIfTheOperatorsPauseWhileTheGatewaysDiskStalls` |
| In that fault the SDK still lost its orders in 3 of 12 runs. The inferred cause: its [unanswered login](bugs/record-03-unanswered-login-takes-session.md) elsewhere executed, and the next came up to 1 s later | It repeats the login after 250 to 500 ms: 0 of 12 runs. Sessions that share a thread still share one attempt in 100 ms at an unavailable gateway | `GatewaySearchTest` |
| `DisconnectBarrier` measured a gap in log time, which runs at half speed after a step back | Steady time, from rules version 5 | `CancelOnDisconnectTest.takerDoesNotOvertakeADisconnectWhileLogTimeIsAheadOfTheClocks` |
| The sessions of a shard were in hash sets, which the engine bans | A `SortedIndex` | `DeterminismRulesTest` |

Two results follow the manual and stay. After a pause of all gateways and operators for 6 s, an SDK that awaited a reply had closed its connection, so its `Absence` cancelled orders that rules version 4 keeps.
An SDK with no request or subscription does not notice a paused gateway, and loses its orders with the lease.

A second model tester reviewed the change of `slowLogDoesNotDelayTheCancel` from random syncs of up to 600 ms to constant ones of 300 ms. The old test was wrong: its case with a
power loss failed for 14 of 30 seeds. In 11 the orders were cancelled in time, but a few others were refused with `OVERLOADED`. In 3 the leader took its disk for stalled and
transferred leadership, which stops the lease. The new test passes all 30, and both cases fail if the lease stops after 250 ms of each sync.
