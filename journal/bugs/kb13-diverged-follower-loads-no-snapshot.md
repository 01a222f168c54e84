# kb13: A diverged follower loads no snapshot while the leader is down

State: fixed.

The simulator found it with seed 1035648. Later changes shifted that seed, which now passes, but the bug remains.

**Symptom.** One follower has rebooted, the other is outvoted on a state digest, and then the leader loses power. The outvoted follower loads nothing,
and nothing is acknowledged: for 2,344 ms in the seed, until the leader returned, and for all 3 s that the test observes.

**Cause.** An operator only reads from a snapshot link, so the link to a rebooted host stays half open until its timeout of 5 s. `SnapshotRestorer`
then knows only the dead leader's offer of a later snapshot, and asks for its manifest until that link times out too, although a local snapshot would
do.

**Fix.** A snapshot link that has been silent for 750 ms gets an empty request, which a rebooted host answers with a reset. A download that no leader
has asked for, and that a replay can replace, is abandoned after 400 ms without a manifest or a chunk.

**Cost.** Such an operator can replay an epoch that a download over a slow link would have skipped.

**Test.** `MissingStateTest.divergedFollowerRestoresWhileTheLeaderIsDown`.
