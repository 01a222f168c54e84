# kb15: Handoffs abort or pause for too long on a busy machine

State: open.

The handoff matrix found it; see the [record](../handoff.md).

**Symptom.** `bin/audit --handoff-matrix --clusters 8 --timing` failed in 6 of 16 groups, mostly because blue aborted while green lagged. The process
`UpgradeTest` has failed now and then on two cores. One gap of 1,181 ms followed a kill of blue's leader at green's report. These runs were not
repeated for this record.

**Cause.** For the aborts, the CPU time that a new cluster needs while it starts. The long gap was not traced.

No fix has been tried yet.

**Test.** None that is deterministic. It depends on compilation and scheduling in real JVMs, which the simulator does not model.
