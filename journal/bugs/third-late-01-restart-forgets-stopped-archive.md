# third-late-01: after a restart, the operators forget a stopped complete archive

State: fixed.

**Found by** an independent model tester, on real processes. The fix of [third-archive-02](third-archive-02-replaced-archive-stays-listed.md) had caused it.

**Symptom.** One of two archives was down while the operators restarted. When the other then lost a block it still counted, and both ended with a hole.

**Cause.** The first release after a start looked like the end of an epoch in which only the reporting archive had been heard.

**Fix.** After a start, every archive counts as heard until that first release.

**Cost.** None.

**Test.** `ArchiveCoverageTest.restartDoesNotForgetAStoppedCompleteArchive`.
