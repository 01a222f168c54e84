# r6-core-lead-05: a gateway with an empty disk becomes a witness through any old frame

State: fixed.

**Found by** a model tester who read the code. It was not shown on real processes.

**How it showed.** In the simulator, wiped gateways heard a deposed leader's commit index, and then let two operators without the last acknowledged orders elect a leader.

**Cause.** A gateway counted as a witness once it had any entry, although a deposed leader, a lagging follower or a relay can send one from before its lost releases.

**Fix.** A state that began without the witness file is incomplete until a leader answers a linearizable read, whose entry follows every earlier release. Each shard sends one when it finds a leader.
Until then the gateway counts as missing in a recovery, and stores no record that excludes another. It still confirms epoch ends and handoff entries, because a sealed leader answers no read.

**Cost.** One field in `WitnessReply`, and an unused value of `witness-v1`. Operators of earlier releases ignore the field.

**Tests.** `RecoveryEvidenceTest.emptyGatewayIsNoWitnessAfterHearingOnlyADeposedLeader` and `WitnessTest.emptyDiskIsIncompleteAndStoresNoExclusionUntilALeaderAnswersARead`.

With the new timing, `RelayTreeTest` showed [another bug](r6-feed-01-fills-overwrite-account-events.md).
