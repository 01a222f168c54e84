# A capped leader causes refusals, and a long silence slows the next failover

State: open.

**Found by** a model review of the open bugs.

**How it showed.** With the leader's link capped to 9 kB/s, 3 of 30 simulator seeds had `OVERLOADED` refusals. After the leader had survived a silence of 230 ms, a failover took 308 to 343 ms.

**Cause.** See [kb17](kb17-refusals-under-capacity.md) and [kb16](kb16-failover-with-raised-timeout.md). The timeout is 1.5 times the last silence.

**Possible fix.** Hold requests during a transfer, and transfer the leadership after a long silence. There was no time to attempt it.

**Test.** `DegradedHostTest.cappedLeaderCausesNoRefusalWithAnySeed` and `failoverAfterALongSilenceTakesAtMost300Ms`, both expected failures.
