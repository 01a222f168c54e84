# lead-retired-marker-on-a-host: a host is left without a live cluster

State: fixed.

**Found by** an independent model tester, as a lead. Tests reproduced it.

**Symptom.** `host install` threw `NoSuchElementException`.

**Cause.** A bundle removes no file. A host kept a `cluster-G.retired` that the administrator had deleted: one [without a cluster](operations-03-failed-retire-hides-next-cluster.md), or that of a cluster which a restore runs again.

**Fix.** A marker without its cluster file is left out of bundles, and an installation deletes it. In the other case the installation is refused, and names the file to delete.
Deleting every marker that a bundle lacks was rejected: an outdated bundle looks the same, and would reactivate an old cluster.

**Cost.** Running a retired cluster again takes one manual step on each host.

**Test.** `BundleTest.retiredMarkerWithoutAClusterFileRetiresNoLaterCluster` and `bundleThatReactivatesARetiredClusterNamesTheMarkerToDelete`.
