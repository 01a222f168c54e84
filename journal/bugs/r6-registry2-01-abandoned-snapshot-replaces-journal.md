# The snapshot of an abandoned journal replaced the confirmed one

State: fixed.

**Found by** a model tester, on real processes. The [compaction](r6-k46-journal-is-never-truncated.md) caused it.

**How it showed.** After a restore with the registry on old disks, one of five operators was declared lost, and another then answered without a receipt. The first returned later.
At the next restart its snapshot replaced the journal: a funding was lost, an epoch had two checkpoints, and a claim was paid again.

**Cause.** Only the declaration of the last awaited operator recorded a loss, and only that record keeps an abandoned snapshot out after a restart.

**Fix.** After a restore or a declaration, every confirmation with fewer receipts than a majority records a loss. Its number is at least the history id, so it exceeds the losses that the abandoned entries have recorded.

**Cost.** One journal entry.

**Test.** `JournalConfirmationTest.confirmationWithoutAMajorityOfReceiptsVoidsThoseOfTheLostEntries`, with `JournalGrowthTest.returnedSnapshotShowsNothingBeforeItsEndAndReplacesNoLaterBranch`.
