# found-web-04: a damaged index checkpoint makes every rebuild fail

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** After an upgrade, one bit of a file in `index-checkpoints/` was flipped. Each rebuild of the index then had the same damage, history
reads were refused, and the alarm named a file in `index/`.

**Cause.** A rebuild starts with hard links to the checkpoint's files, and nothing read them.

**Fix.** The indexer verifies the checkpoint's checksums first. If that fails it logs the directory, leaves it in place, and rebuilds from the log alone.

**Cost.** A rebuild reads the whole checkpoint once. A first version did that while the archive started, which would have delayed the copy of the log.

**Test.** `IndexStoreTest.startsARebuildOnlyFromAnIntactCheckpoint`.
