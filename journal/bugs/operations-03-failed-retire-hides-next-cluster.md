# operations-03: A failed `upgrade retire` retires a future cluster

State: fixed.

**Found by** an independent model tester.

**Symptom.** `upgrade retire --generation 2` fails while there is no generation 2, but leaves `cluster-2.retired` behind. Once a
later upgrade has made that generation active, `cluster down` leaves its operators running and `cluster up` starts none of them.
Deleting the file repairs it.

**Cause.** `LocalCluster.retireGeneration` writes the marker before it loads the cluster's file, and
`DeploymentBuilder.addGeneration` ignores an existing marker.

**Fix.** The command loads the cluster's file before it writes anything. Adding a generation also deletes a marker that an earlier release left.
It has no cost.

**Test.** `DeploymentBuilderTest.failedRetirementDoesNotRetireAFutureGeneration`.
