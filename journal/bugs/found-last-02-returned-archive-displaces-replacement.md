# found-last-02: an archive that returns with a hole disqualifies its replacement

State: fixed.

**Found by** an independent model tester.

**Symptom.** After `declare-lost archives` and a new archive, the old one ran again for 20 s. From then on only it counted, so after its stop the log filled and orders were refused.

**Cause.** A current archive with an earlier first position lowered the required one, although it lacked entries that only the replacement held.

**Fix.** It does so only if it has no hole after the replacement's first position. Otherwise both count. It has no cost.

**Test.** `ArchiveCoverageTest.archiveThatReturnsWithAHoleDoesNotDisplaceItsReplacement`.
