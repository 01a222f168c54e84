# r6-core-03: with logs over 80% full, a leader that no gateway reaches never hands over

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With 15% of each log free and the leader cut off from the gateways, no order was accepted for 40 s.

**Cause.** A follower reported that it could lead only with 20% free, and the placement ignored every other follower. All logs fill alike.

**Fix.** The placement compares log space separately. The threshold of 20% applies only to a transfer for space. For the other criteria, a peer needs 8%, or 4% if the leader has under 8% too.

**Cost.** One field in `PeerStatus`.

**Tests.** `PartialFailureTest.leaderThatIsCutOffFromGatewaysHandsOverWhileAllLogsAreNearlyFull`. `LeaderPlacementTest.twoOperatorsNeverChooseEachOther` now draws the space too.
