# lead-new-operator-restarts-on-old-build: `cluster up` restarts a new cluster's operator with the caller's build

State: fixed.

**Found by** an independent model tester, as a lead from the code. A test reproduced it.

**Symptom.** During an upgrade with `--distribution`, a crashed new operator came back on the old release.

**Cause.** Only the process that had started the cluster knew its build.

**Fix.** `run/cluster-G.classpath` records it, and counts until the old cluster is retired. After that the caller's build counts, because a cold upgrade and the repair of a crashing build rely on it.

**Cost.** One file in `run/`.

**Test.** `LocalClusterTest.laterCommandStartsANewOperatorFromItsDistributionUntilTheUpgradeHasEnded`.
