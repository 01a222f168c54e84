# kb13: A diverged follower loads no snapshot while the leader is down

State: open.

The simulator found it with seed 1035648. Later changes shifted that seed, which now passes, but the bug remains.

**Symptom.** One follower has rebooted, the other is outvoted on a state digest, and then the leader loses power. The outvoted follower loads nothing,
and nothing is acknowledged: for 2,344 ms in the seed, until the leader returned, and for all 3 s that the test observes.

**Cause.** Not confirmed. The script passes without the reboot. That suggests a snapshot link to the rebooted operator that is still half open, so
that `SnapshotRestorer` knows only the dead leader's offer and prefers it to the local snapshot.

No fix has been tried yet.

**Test.** `MissingStateTest.divergedFollowerRestoresWhileTheLeaderIsDown`, an expected failure.
