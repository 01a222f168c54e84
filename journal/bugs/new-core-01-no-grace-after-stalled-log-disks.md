# new-core-01: An outage through stalled log disks starts no grace period

State: fixed.

An independent model tester found it on real processes.

**Symptom.** The followers' log disks stalled for 15 s, and every attempt to close a position was refused. The next price report liquidated the
solvent account, which kept 9 of its 400.

**Cause.** The leader keeps appending an empty batch every 500 ms, up to 64, and they commit after the stall. So `OutageGrace` sees neither a gap nor
a lost shard. The log does not record that requests were refused; by the code, a nearly full log has the same effect.

**Fix.** Under rules version 4 the leader puts an `OutageInput` into each batch that it appends while it admits no request, for whatever reason, or has heard
no gateway for 700 ms. The engine keeps the last time at which clients were served, and starts the grace period when that is 5 s old. Marked
batches and gaps therefore add up, also across leaders ([new-core-03](new-core-03-leader-change-cancels-grace.md)).

| Option | Result |
| --- | --- |
| Append no idle batch during a stall | It misses a nearly full log, whose batches commit |
| Log one input once the outage is 5 s old | It misses an outage that is divided between two leaders |
| Count 5 s without any request | A quiet exchange would never liquidate |

**Cost.** One more input in the schema and one more field in the snapshot. Earlier rules keep the bug.

**Tests.** `OutageGraceTest.outageThroughStalledLogDisksStartsTheGracePeriod`, and
`GatewayOutageScenarioTest.solventAccountHas30SecondsAfterAnOutageThatTheLeaderReports` with the two tests after it.
