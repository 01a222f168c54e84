# new-core-03: a change of leader during an outage of the gateways cancels the grace period

State: fixed.

Found by an independent model tester, on real processes. It is what remains of engine-03.

**How it shows.** The only gateway was paused for 8.5 s, and the leader was killed after 4 s. When the gateway resumed, a solvent account
under its maintenance margin was liquidated within 1 s instead of getting 30 s.

**Cause.** The grace period needs a `ShardLostInput`, which a leader logs after 5 s of silence. `OrderPort.publishStatus` restarts that
timer at a change of role, so neither leader logged one.

The same restart kept cancel-on-disconnect from firing for a dead gateway while leaders changed.

**Fix.** The grace period no longer depends on that input: both leaders mark their batches
([new-core-01](new-core-01-no-grace-after-stalled-log-disks.md)). And `ShardWatchdog` measures a shard's silence in every role.

It counts only the time in which the operator knows a leader. Otherwise the first leader after a cut of the whole network would end the sessions of
gateways that are about to reconnect. A new leader also waits 2 s, because it may be the only operator that cannot reach the shard, and then hands over.

**Cost.** If a gateway and the new leader stay cut off from each other, its sessions end 2 s after the election at the earliest, not 5 s.

**Tests.** `ShardLossTest.logsTheLossOfAShardThatIsSilentAcrossAChangeOfLeader`, and the two tests after it.
