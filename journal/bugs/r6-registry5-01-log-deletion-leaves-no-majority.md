# A registry replica that deletes its Raft log can leave no majority

State: open.

**Found by** a model tester of [that deletion](r6-record5-02-registry-follower-rejects-every-leader.md), on real processes. No data was lost.

**How it showed.** All Raft logs had been replaced. One replica then returned with a disk from before that, while another was partitioned.

- With right clocks, the returning replica deleted its log and could get no new one. Two connected replicas served nothing, without an alarm, until the third returned.
- If the old disk had the highest term, because of a clock that had once been an hour ahead, it was elected, and both others deleted their logs. Nothing was served until it was emptied, as the alarms said. Release 9953d830 served in that case, so this is a regression.

**Cause.** A follower takes a leader's later term as proof that its own log is the obsolete one, although that leader has committed nothing.

**Failed attempt.** The deletion was limited to a leader that has committed in its term. The three replicas of `deletesALogWhoseBaseConflictsWithALeaderThatCannotCommit` then did not become ready.
That is the earlier bug, which needs no wrong clock or partition and raises no alarm, so the deletion stays.

**Possible fix.** Reset the log in place, keep the term and the vote, and do so only for a leader whose journal is not shorter.

**Test.** `ReplicatedRegistryTest.replicaFromBeforeAllLogsWereReplacedFormsAMajority` is an expected failure for the first case. The second has none.
