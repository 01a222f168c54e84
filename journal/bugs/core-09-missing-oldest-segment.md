# core-09: The loss of the oldest log file goes undetected

State: fixed.

An independent model tester found it on real processes.

**Symptom.** A follower that had lost its oldest log file voted and replicated, but had no state until the next checkpoint, and raised no alarm. The
loss of another operator then stopped trading.

**Cause.** `LogScanner` takes the first file as the start of a pruned log, and does not check that the log reaches back to the newest certified
snapshot.

**Fix.** An operator without a state tells its peers the lowest snapshot index that its log continues. If that lies within the present epoch, the
leader ends the epoch, and the operator loads that checkpoint. A start logs an error if the log begins after the newest local checkpoint, and an
operator without a state raises an alarm ([core-01](core-01-operator-without-state-blocks-election.md)).

That left the case in which the other follower is down: no checkpoint is possible without this operator, so trading stopped although two of three ran. After 2 s
without a snapshot, the operator now accepts an earlier one, and reads the committed entries between it and its own log from a peer. It executes them without storing them, so its
log and its votes do not change, and its outputs are verified as always. Loading the leader's unsigned snapshot was rejected, because one operator would then decide the state.

The first plan was to mark such a log as damaged and fetch it again. That discards valid entries, which may be the only copy of acknowledged ones, and
takes the log out of the evidence of a recovery, so the tester's variant with a power loss and a missing gateway would have stayed down. A start also
cannot tell a lost log file from a lost snapshot, and has nothing to compare in the first epoch.

**Cost.** One early checkpoint. It needs a majority of the other operators, as a rejoin does, and waits while a handoff is announced. `PeerStatus` has
the new fields `requiredSnapshotIndex` and `baseLogIndex`, and there are the messages `BackfillRequest` and `BackfillEntries`. With the other follower down, trading
pauses for 2 s and the replay.

**Tests.** `MissingStateTest.tradingResumesWhenTheOnlyRunningFollowerLosesItsOldestLogFile`, `onlyRunningFollowerReplaysTheLeadersEntriesFromACheckpointAndSignsTheNext`,
`followerWithoutItsOldestLogFileHasAStateBeforeTheScheduledEpochEnd`,
`allOperatorsHaveAStateAfterTheLongestLogLosesItsOldestFile` and `SegmentedLogTest.keepsTheEntriesAfterAMissingOldestSegment`. They replace an
expected failure that demanded the first plan.
