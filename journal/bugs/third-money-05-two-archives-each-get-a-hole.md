# third-money-05: one outage of each of two archives leaves no complete history

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** One archive was down and got a hole. Later the other was down, the operators pruned for the first, and the other got a hole too. The manual's repair, a copy of one over the
other, would then have deleted trades for good.

**Cause.** The fix of [new-registry-03](new-registry-03-only-archive-never-counts.md) let any archive count whose holes were in released entries. The first version of
[the review](../archive-pin.md) kept that, because no entry was lost from all archives.

**Fix.** Operators remember where the best archives' last hole ends, and which archives those are. An archive with a later hole counts only if it was the only such archive, as after damage.
The manual's repair now says that the source must have no hole.

**Cost.** Availability: an archive with a hole cannot stand in for the complete one until it is repaired. `PeerStatus` and `SourceStatus` have two more fields.

**Tests.** `ArchiveCoverageTest.archiveWithAnOldHoleCountsOnlyAfterItsRepair` and `ArchivePinModelTest`.
