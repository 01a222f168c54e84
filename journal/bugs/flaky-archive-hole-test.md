# flaky-archive-hole-test: `ArchiveHoleTest` sometimes finds no hole

State: fixed.

**Found by** two runs of CI.

**Symptom.** The returning archive reported no hole. Under load that recurred in 1 of 8 runs.

**Cause.** The test killed the archive once `indexedPosition` was positive. The index reads entries before they are durable, and in the failed run `archivedPosition` and `logBytes` were still 0.
The archive returned empty, and started at the latest checkpoint, as a new one does. It had reported nothing as stored, and the other archive held the whole log.

**Wrong guess.** That the operators had not yet pruned past the archive's position.

**Fix.** The test also waits for a positive `archivedPosition` before the kill and, on the advice of an independent model reviewer, for the pruning after it. Its assertions and timeouts are unchanged.

**Test.** `ArchiveHoleTest.logAndHistoryResumeBeforeTheLatestCheckpoint`.
