# found-core-01: a half-connected former leader keeps a healthy majority from electing a leader

State: fixed.

**Found by** an independent model tester, with three, four and five operators.

**Symptom.** A former leader with uncommitted entries reaches only one operator, which restarts. The others are a connected majority, but every order
gets `NO_MAJORITY` until the former leader stops.

**Cause.** The restarted operator votes only for a log as long as the longest that its query found. It repeats the query every 2 s, but the former leader answers again.

**Fix.** The operator notes who campaigns. If a peer that reaches its floor has campaigned for a second without a result, or is still in its own recovery, while the floor denied another
candidate, the repeated query ignores that peer. It then ends only with the answers of all gateways, as if the peer had failed.

| Option | Verdict |
| --- | --- |
| No floor once all gateways have answered | Rejected: the floor still protects the last second that gateways forget in a power loss |
| The peer says that it reaches no majority | Rejected: it needs a new field in a Raft message, and the peer's answer may be needed for a majority |

**Cost.** The outage still lasts 2 s. It lasts as before while a gateway is missing too.

The first version counted only campaigns. With three operators the peer lacks the evidence to end its recovery, and never campaigns.

**Tests.** `RecoveryTest.floorOfAHalfConnectedPeerBlocksAMajorityOnlyWithoutWitnesses`, `floorOfAPeerThatCannotEndItsRecoveryDoesNotBlockAMajority`.
