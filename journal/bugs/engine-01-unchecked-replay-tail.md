# engine-01-unchecked-replay-tail: The check of a replay omits the last released outputs

State: fixed. [r6-k17](r6-k17-unchecked-replay-tail.md) closed the remaining case under rules version 6, except during an election. The rest of this file describes the state before that.

It remains from the fix of [engine-01](engine-01-cache-outlives-clock-step.md), whose author found it by reading the code.

**Symptom.** If all operators crash and their replay differs only in the last 20 ms, they serve the different results with no alarm. The interval is
longer on a slow snapshot disk and after a power loss. No known bug makes a replay differ.

**Cause.** The snapshot agent writes `released-outputs` after the release, and does not sync it.

**Fix.** Each frame with results, events or a read carries the prefix of the verified output hash. A gateway syncs the latest one with its watermark
before the release ([kb02](kb02-old-disk-trusted-after-timeout.md)), and states it in each hello. An operator that restarts compares its replay with it before it serves that gateway
(`GatewayHashChecker`). At first the hash was in memory and covered only results, so a restart of the gateways lost it.

**What remains, and why.** Only the releasing gateway's disk has the hash of those last outputs. While that gateway is down, the other servers hold the same bytes whether or not the replay differs.
So they would have to refuse orders after every restart of all operators until each gateway is back, although the exchange must resume by itself. The difference is found once the
gateway returns, if the operators still have that entry's hash (`hash_history_count`).

**Cost.** 8 bytes in each `Outputs`, `StreamRecords` and `LinkReply`, and three fields in `ShardHello`. To accept a replay that differs, the administrator must also delete each gateway's
`witness-v1`. A gateway that states a false hash stops the operators until that is done, as one that states a false watermark already can.

**Tests.** `SlowSnapshotDiskTest.noOperatorServesADifferentReplayOfOutputsReleasedDuringAStall`, `noOperatorServesADifferentReplayAfterTheGatewaysRestartToo` and
`ReleaseGateTest.syncsTheOutputHashOfEventsAndKeepsItAfterAnEntryWithoutOne` pass. `noOperatorAcceptsADifferentReplayWhileTheGatewaysAreDown` is an expected failure. The simulator tests inject the difference.
