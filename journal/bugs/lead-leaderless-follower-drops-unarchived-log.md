# lead-leaderless-follower-drops-unarchived-log: a follower drops unarchived entries after 2 s without a leader

State: fixed.

**Found by** reading, and shown in the simulator.

**Symptom.** While the archive is down, a restarted follower holds a peer's snapshot until its log has caught up. If there was no leader for 2 s, it replaced its log by the snapshot.
With each operator doing that in turn, the history gets a gap.

**Cause.** The timeout is for the case that no log reaches the snapshot, but it did not check that.

**Fix.** It runs only on a leader, or while a majority answers and none of their logs reaches the snapshot.

**Cost.** One field in `PeerStatus`. Such a follower has no state until there is a leader, or an archive has the entries.

**Test.** `ArchiveOutageTest.restartedOperatorKeepsTheLogWhileThereIsNoLeader`.
