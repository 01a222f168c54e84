# new-record-05: a leader that a stalled disk keeps from committing goes on leading

State: fixed.

An independent model tester cut the leader off from one follower and stalled its disk. Both followers were healthy, but the one
that still heard the leader denied every pre-vote, and all orders were refused.

The check for a quorum counted every operator that answers heartbeats. The leader now also steps down when disks that have taken
no entry for 5 election timeouts leave it without a majority, unless the other operators are no majority either. That
exception keeps the leader while a disk that all share is slow.

The cost: with one of three operators down and another's disk stalled, clients get `NO_MAJORITY` in place of `OVERLOADED`.
`RecoveryTest.healthyMajorityReplacesALeaderThatAStalledDiskBlocks` shows it.
