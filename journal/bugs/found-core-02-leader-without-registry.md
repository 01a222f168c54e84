# found-core-02: no deposit is credited while the leader alone cannot reach the registry

State: fixed.

**Found by** an independent model tester.

**Symptom.** With the packets between the leader and the registry dropped, a confirmed deposit was not credited in 60 s. Checkpoints went on, and no alarm named the cause.

**Cause.** Only the leader logs deposits and announcements, and its choice to hand over ignored the registry.

**Fix.** Each operator tells its peers whether the registry has answered in the last 3 s. One that it has not answered for 2 s more, while it answers a peer, raises
an alarm. As the leader it hands over to such a peer, if that one serves orders as well.

Forwarding deposits through a follower was rejected: one operator could then credit money without being the leader, and announcements would need a route too.

**Cost.** One field in `PeerStatus`, and one handover. If only operators that reach fewer gateways reach the registry, deposits wait, with the alarm.

**Tests.** `PartialFailureTest.leaderThatIsCutOffFromTheRegistryHandsOverToAnOperatorThatIsNot`, `outageOfTheRegistryChangesNoLeader`.
