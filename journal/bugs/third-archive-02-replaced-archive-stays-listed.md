# third-archive-02: a replaced archive stays listed as complete, so one damaged block of the other stops trading

State: fixed.

**Found by** an independent model tester, on real processes. The fix of [third-money-05](third-money-05-two-archives-each-get-a-hole.md) had caused it.

**Symptom.** One of two archives got a new disk. When the other later lost an old block, the operators waited for the first one's former disk, and the log filled.

**Cause.** An archive left the list of complete ones only by reporting a hole.

**Fix.** When a report releases an epoch, the archives that have not counted since the last such release leave the list. A first version also did that for a peer's status, and the model
showed that it could then drop the very archive that was ahead.

**Cost.** None.

**Test.** `ArchiveCoverageTest.damagedArchiveCountsOnceTheLogIsPrunedPastTheOtherOne`.
