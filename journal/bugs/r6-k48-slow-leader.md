# A capped leader causes refusals, and a long silence slows the next failover

State: open. The refusals are fixed.

**Found by** a model review of the open bugs.

**How it showed.** With the leader's link capped to 9 kB/s, 3 of 30 simulator seeds had `OVERLOADED` refusals. After the leader had survived a silence of 230 ms, a failover took 308 to 343 ms.

**Cause.** See [kb17](kb17-refusals-under-capacity.md) and [kb16](kb16-failover-with-raised-timeout.md). The timeout is 1.5 times the last silence.

In the seeds with refusals, the notice of the transfer took over 100 ms on the capped link. Meanwhile the other follower's log grew longer, the successor lost its election, and the next began 120 ms later. In another, the leader first waited 88 ms for its successor's log.

**Fix.** Of three operators, a follower whose log is longer than the successor's starts its own election at once. A very slow leader chooses the longest log instead of waiting. Refusals fell from 5 of 60 seeds to none.

**Cost.** The winner may be another operator than the best one, and then hands over again.

**What stays.** For its first 300 ms, a failure looks like one more pause. A cap on the timeout would bring back the [repeated elections](../starved-cpus.md), and was not built.

**Test.** `DegradedHostTest.cappedLeaderCausesNoRefusalWithAnySeed`. `failoverAfterALongSilenceTakesAtMost300Ms` is an expected failure.
