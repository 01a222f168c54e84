# lead-index-checkpoint-unverified-after-restart: a restart skips the verification of an index checkpoint

State: fixed.

**Found by** reading the fix of [found-web-04](found-web-04-damaged-index-checkpoint-blocks-rebuild.md), and shown by a unit test.

**Symptom.** If the archive stopped between the copy of a damaged checkpoint and its verification, it kept that copy, and history reads failed.

**Cause.** Only the memory recorded that the verification was due.

**Fix.** The file `index/base-unverified` exists from before the copy until after the verification.

**Cost.** Two small synced writes for each rebuild.

**Test.** The cases with an interrupted start of `IndexStoreTest.startsARebuildOnlyFromAnIntactCheckpoint`.
