# new-record-05: a leader that a stalled disk keeps from committing goes on leading

State: fixed.

An independent model tester cut the leader off from one follower and stalled its disk. Both followers were healthy, but the one
that still heard the leader denied every pre-vote, and all orders were refused.

The check for a quorum counts every operator that answers heartbeats. The leader now tells its followers which disks take its
entries. When those are no majority, a follower that gets a pre-vote starts an election: the request shows that an operator
outside the leader's reach is up.

The first fix made such a leader step down, which caused [new-handoff-01](new-handoff-01-slow-disk-deposes-leader.md).

The outage lasts about 7 election timeouts. `RecoveryTest.healthyMajorityReplacesALeaderThatAStalledDiskBlocks` shows it.
