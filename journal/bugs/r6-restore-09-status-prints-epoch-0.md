# `upgrade status` prints `epoch=0` once the old cluster is retired

State: fixed.

A model tester saw it. The epoch is that of the old cluster's leader, and 0 stood for none.

**Fix.** The line says `epoch=unknown`. The JSON keeps its 0.

**Cost.** None.

**Test.** `UpgradeStatusTest.printsNoEpochWithoutALeaderOfTheOldCluster`.
