# operations-13: A repeated `upgrade run` creates a cluster that can never take over

State: fixed.

**Found by** an independent model tester.

**Symptom.** A second `upgrade run` during an announced handoff created generation 3 from generation 1. Generation 2 took over, and the
status of 3 was `READY`.

**Cause.** Creating a cluster ignored a pending announcement, and the status ignored a `COMMIT` that names another generation.

**Fix.** `upgrade run` and `upgrade start` refuse while the registry has a later cluster than the active one, and name the remaining steps. A cluster
whose source has handed off to another, which can also happen with two clusters created before the announcement, has the stage `SUPERSEDED`.
Resuming was rejected: the second command may name another build than the announced cluster runs.

**Cost.** Creating a cluster needs the registry, which that cluster needs anyway to load a checkpoint.

**Tests.** `UpgradeStatusTest.isSupersededOnceAnotherClusterHasTakenOver`, and the system test `UpgradeTest.cancelledAndMissedHandoffsLeaveTheOldClusterActive`.
