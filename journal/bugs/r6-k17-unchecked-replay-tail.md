# r6-k17: a replay that differs in the last 20 ms is served while the releasing gateway is down

State: open. It is fixed except for a crash within one sync of an election.

**Found by** a model that read the fix of [engine-01](engine-01-unchecked-replay-tail.md). The simulator showed it with an injected difference.

**How it showed.** All operators crashed while the gateways were down. Their replay differed from the last released results, and they verified it without an alarm.

**Cause.** Only the releasing gateway had synced the hash of those outputs. The operators write `released-outputs` later, and without a sync.

**Fix.** Under rules version 6, the leader appends an annotation with each hash that a majority has computed, and verifies an entry only once its own disk or a majority has that annotation.
A recovery has every operator's log or every gateway's hash, so one of them covers the last release. Each operator compares the annotations with its replay.
They count only after the entry in `released-outputs`, so the deletion of that file still accepts a replay that differs.

**Cost.** Up to one further entry of 40 bytes for each batch, and a sync of the leader's log that begins when a follower's hash arrives. It overlaps the batch's own sync only in part. Its latency was [measured](../where-the-time-goes.md) only together with the gateway's sync.
Operators of 9953d830 cannot read such a log, but they cannot run rules version 6 either.

**What remains.** An annotation that only the leader had is replaced by the next leader's first one. If all operators crash between that election and its sync, and the gateway is down too, those outputs are unchecked until it returns.

**Wrong turns.**

- Logging the leader's own hash at once would overlap the syncs fully. But a leader that had diverged would then stop every correct follower at each replay.
- The first version appended annotations throughout a transfer of leadership. The successor then lacked the last entry and lost its election (`SitePlacementTest`).
- With the larger log, a follower with a stalled log disk loaded a snapshot within 3 s, which raised its held index, and so counted toward `hasMajorityOfPeers` (`PartialFailureTest`). A peer now counts only once it has synced an entry after its snapshot.

**Tests.** `SlowSnapshotDiskTest.noOperatorAcceptsADifferentReplayWhileTheGatewaysAreDown` was an expected failure. It now passes, and starts the gateways again before the run's final checks.
`noOperatorAcceptsADifferentReplayAfterAPowerLossWhileTheGatewaysAreDown` is new. The audit's planted bug `release-before-commit` now bypasses this wait too.
`noOperatorAcceptsADifferentReplayAfterAPowerLossDuringAnElection` is an expected failure for what remains. With syncs of 0.3 ms, a power loss from 0.3 to 0.7 ms after the election showed it, and one at 0.2 or 0.8 ms did not.
`noOperatorAcceptsADifferentReplayAfterAPowerLossShortlyAfterAnElection` passes.
