# A handoff aborts on busy CPUs

State: open.

**Found by** a model review of the open bugs.

**How it showed.** See [kb15](kb15-handoff-on-starved-cpus.md). In the simulator, the handoff aborted in each of four runs with `starveCpus` of 100 to 400 ms on both clusters.

**Cause.** Blue aborts unless green's lag stays under 250 ms.

**Possible fix.** Throttle admission until green has caught up. That helps only where the load causes the lag. It was not built.

**Failed attempt.** With blue's limits raised by 10 s, the test's handoff committed, but the longest gap was 7.3 s. Those CPU waits cause gaps of 1.1 s even without a handoff, so no limit lets that test keep P9.

**Test.** `DegradedHostTest.handoffCommitsWhileOperatorsWaitForACpu`, an expected failure. It covers the abort, not the stay at `LOADING` or the long pause.
