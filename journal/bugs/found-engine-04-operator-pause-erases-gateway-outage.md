# found-engine-04: two overlapping faults make an outage of 7 s that starts no grace period

State: fixed.

An independent model tester found it on real processes. The fix of [new-core-01](new-core-01-no-grace-after-stalled-log-disks.md) was incomplete.

**How it showed.** The only gateway was paused for 7.5 s, and the operators for 1 s in between. Or the followers were paused just before the gateway returned. A solvent account was
then liquidated within 1 s.

**Cause.** One batch without an `OutageInput` ends an outage. The leader's own pause counted as hearing the gateways, and a stall shows only after 700 ms.

**Fix.** Only a frame that is read at least 100 ms after a pause counts as heard, and an outage ends only once the log has advanced too.

**Cost.** An outage can be counted about 100 ms, or one commit, longer than it was.

**Tests.** `ShardLossTest.pauseOfTheLeaderDoesNotEndTheOutageOfItsSilentShards` and `outageEndsOnlyWhenAShardIsHeardAndTheLogAdvances`.
