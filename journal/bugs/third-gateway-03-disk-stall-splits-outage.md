# third-gateway-03: the first 800 ms of a gateway's disk stall count as service

State: fixed.

An independent model tester found it on real processes. The final fix of [kb02](kb02-old-disk-trusted-after-timeout.md) caused it.

**How it showed.** A stall of 5.3 s started no grace period. Nor did an outage of 8.5 s in which the stall began while the majority was away, so a solvent account was liquidated at once.

**Cause.** The leader counted a shard as serving while it answered probes, which it does until it closes its links. And without new entries a gateway syncs nothing, so it did not notice a stall during an outage.

**Fix.** Each probe reply says whether a sync has completed within 700 ms and none has waited for 100 ms. Only such a shard counts as serving, so an outage ends only after a new sync. A periodic sync
was rejected: it would still miss a stall that begins just before the majority returns.

**Cost.** One flag in `ProbeReply`. An outage counts as ended up to two probes, or 100 ms, later.

**Tests.** `OutageGraceTest.outageContinuesIfTheGatewayDisksStallBeforeTheMajorityReturns` failed without the fix. `outageThroughStalledGatewayDisksCountsFromItsStart` did not, probably because
[third-gateway-04](third-gateway-04-running-gateway-counts-as-stopped.md) then logged a loss of the shards. The tester's script no longer shows either case.
