# engine-01-unchecked-replay-tail: The check of a replay omits the last released outputs

State: open.

It remains from the fix of [engine-01](engine-01-cache-outlives-clock-step.md), whose author found it by reading the code.

**Symptom.** If all operators crash and their replay differs only in the last 20 ms, they serve the different results with no alarm. The interval is
longer on a slow snapshot disk and after a power loss. No known bug makes a replay differ.

**Cause.** The snapshot agent writes `released-outputs` after the release, and does not sync it.

**Partial fix.** Each `Outputs` frame carries the prefix of the verified output hash. A gateway shard keeps the last one and states it in its hello,
so an operator that restarts compares its replay with it before it serves that shard (`GatewayHashChecker`). That is exact for results while their
gateway runs. It does not cover events after the last result.

**What remains.** The gateways restart together with all operators. To detect a difference then, some disk must hold a function of the outputs before
they are released. The outputs of an entry are computed while it is being synced, so that takes a second synced write on the path of every order,
which was rejected for a fault that no known bug causes. The gateway's own file is written after the release too, so it would only shorten the
interval.

**Cost.** 8 bytes in each `Outputs` frame, and three fields in `ShardHello`. To accept a replay that differs, the administrator must also restart the
gateways. A gateway that states a false hash stops the operators until it and they are restarted, as one that states a false watermark already can.

**Tests.** `SlowSnapshotDiskTest.noOperatorServesADifferentReplayOfOutputsReleasedDuringAStall` passes, and
`noOperatorServesADifferentReplayAfterTheGatewaysRestartToo` is an expected failure. Both inject the difference.
