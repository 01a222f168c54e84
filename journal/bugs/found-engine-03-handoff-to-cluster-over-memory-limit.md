# found-engine-03: an upgrade hands off to a cluster whose state is over its memory limit

State: fixed.

An independent model tester found it on real processes. The fix of [kb21](kb21-state-exceeds-memory.md) caused it.

**How it showed.** The old release has no limit. Its state exceeded the new cluster's `max_state_bytes`, the upgrade completed without a warning, and every order and withdrawal was refused
afterwards. The status blamed overload or the log.

**Cause.** The new limit was no `ReadinessDefect`.

**Fix.** A new operator whose state is above 75% of its limit has a defect, so its cluster is `DEGRADED` and the status names the setting. The status of restricted trading names memory too.

**Cost.** An exchange that is under memory pressure can be upgraded only to a cluster with a higher limit.

**Test.** `StateMemoryTest.stateUnderPressureKeepsANewClusterFromBeingReady`.
