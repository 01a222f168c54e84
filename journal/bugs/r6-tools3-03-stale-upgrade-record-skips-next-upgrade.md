# After an interrupted `upgrade run`, `upgrade start` creates no cluster

State: fixed.

**Found by** a model tester, on real processes. It was a regression.

**How it showed.** A run was interrupted after the retirement. A later `upgrade start` reported that it had started the generation that was already active.

**Cause.** It took the run's record for that of its own interrupted attempt.

**Fix.** `upgrade start` first ends the record of a cluster that has taken over. `upgrade run` with the same build and options still counts as a repetition, and finishes the restarts.

**Cost.** A repeated `upgrade start` needs an operator of the active cluster to answer, as the first attempt does.

**Test.** `UpgradeCommandTest.startCreatesAClusterAfterARunThatWasInterruptedAfterItsHandoff`.
