# operations-14: A handoff to a cluster that the gateways refuse

State: fixed.

**Found by** an independent model tester.

**Symptom.** A restored exchange went back to release 0.1.0. The gateways refused its operators, which report no history id, and the handoff
completed all the same.

**Cause.** Only green checked that it reaches the gateways, and 0.1.0 does not. Nobody checked the feed ports.

**Fix.** Each shard tests every standby cluster's order ports and keeps a link to one of its feed ports (`StandbyProbes`). Its probe replies
tell both clusters which generations it could not use. Blue seals and commits only while no shard objects, and the status is `AWAITING_GATEWAYS`.
Released gateways do not report this, so `upgrade status` also knows that 0.1.0 cannot serve a restored exchange.

Counting green's feed links was rejected: a shard keeps its standby feed on one cluster, so a second standby would never be ready.

**Cost.** One field in `ProbeReply`, and one idle link from each shard to each standby cluster.

**Tests.** `HandoffCoordinatorTest.abortsWhenAShardCannotUseGreenAtSeal`, `HandoffReadinessTest.greenTakesOverOnlyIfGatewaysReachAFeedPort`,
`UpgradeStatusTest.awaitsGatewaysThatObjectToTheOldLeader`.

The tester's script goes from the newest rules to version 2 in one step, and waits for `READY`. Both are refused now, so it was rerun as a copy
that goes through version 3 and announces with `--force`.
