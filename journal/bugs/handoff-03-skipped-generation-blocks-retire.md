# handoff-03: A false warning of data loss blocks `upgrade retire`

State: fixed.

**Found by** an independent model tester.

**Symptom.** Generation 2 is abandoned, generation 1 hands off to 3, and all servers restart. The old operators then claim that no
archive has their last entry, and `upgrade retire` refuses, although the archive is complete.

**Cause.** `LogCopier.maintainSources` reported to the clusters from `lastGeneration - 1` on, which omits the real predecessor.

**Fix.** It reports from the source generation on, which it takes from the cluster file or from the registry's announcements.

**Cost.** None.

**Test.** `LogCopierTest.reportsToTheSourceClusterAcrossAnAbandonedGeneration`.
