# A handoff aborts on busy CPUs

State: open.

**Found by** a model review of the open bugs.

**How it showed.** See [kb15](kb15-handoff-on-starved-cpus.md). In the simulator, the handoff aborted in each of four runs with `starveCpus` of 100 to 400 ms on both clusters.

**Cause.** Blue aborts unless green's lag stays under 250 ms.

**Possible fix.** Throttle admission until green has caught up. That helps only where the load causes the lag. There was no time to attempt it.

**Test.** `DegradedHostTest.handoffCommitsWhileOperatorsWaitForACpu`, an expected failure. It covers the abort, not the stay at `LOADING` or the long pause.
