# handoff-03: A false warning of data loss blocks `upgrade retire`

State: open.

**Found by** an independent model tester.

**Symptom.** Generation 2 is abandoned, generation 1 hands off to 3, and all servers restart. The old operators then claim that no
archive has their last entry, and `upgrade retire` refuses, although the archive is complete.

**Cause.** `LogCopier.maintainSources` reports to the clusters from `lastGeneration - 1` on, which omits the real predecessor. A
restarted operator has forgotten the archived position, and `Upgrade.retire` trusts its alarm.

No fix has been tried yet.

**Test.** `LogCopierTest.reportsToTheSourceClusterAcrossAnAbandonedGeneration` is an expected failure.
