# found-state-01: A snapshot replaces log entries that no archive has

State: fixed.

An independent model tester found it on real processes. The fix of [core-03](core-03-follower-log-fills.md) had opened one path to it.

**Symptom.** With the archive down and log volumes of unequal size, each operator in turn filled its log and loaded a checkpoint. The history got a
hole that nobody had accepted. The simulator showed the same loss on an operator that restarted after a checkpoint.

**Cause.** Only pruning consulted `ArchivePin`. A snapshot beyond the end of the log resets the log, whatever the reason for loading it.

**Fix.** `StateRestorer` holds such a snapshot until the log has reached it or an archive has, and the leader does not withhold the old log meanwhile.
It does not wait if its log is empty, if the leader has pruned the missing entries, or [if no log reaches the snapshot](lead-leaderless-follower-drops-unarchived-log.md). A full follower keeps its state.

**Cost.** While the archives are down or behind the last checkpoint, a rejoin transfers the log too, and a follower whose log is full stays behind. A
restarted operator needs an archive's first report, or the log, before it installs a peer's snapshot.

**Tests.** `ArchiveOutageTest.operatorsWithUnequalVolumesKeepTheLogForAnArchiveThatIsDown` and `restartedOperatorKeepsTheLogForAnArchiveThatIsDown`.
