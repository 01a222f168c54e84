# review-08: an archive that joins millions of accounts runs out of heap

State: fixed.

Found by an independent model reviewer, who measured the rows but ran no archive of that size.

**How it shows.** The rows took 502 MiB for 1,000,000 accounts, and exceeded the default heap of 2 GiB for 4,000,000. A new archive, or one
after a gap, would exit at every start and copy no log. A larger `-Xmx` avoids that.

**Cause.** `HistoryWriter.writeGap` builds two rows for every account in one batch.

**Fix.** The rows are written in batches of 20,000. The gap's public row is in the first and the progress in the last, so an interrupted gap can be
recognized. If the indexer reaches the same gap again it repeats the writes. If the log now continues otherwise, it rebuilds the index. One
native write batch would have stayed atomic, but would only have moved the memory off the heap.

**Cost.** A rebuild if the archive stops within a gap's writes and then resumes at another checkpoint.

**Test.** `ArchiveJoinMemoryTest.indexesTheOpeningBalancesOfAllAccountsWithinTheHeap` runs the indexer with 262,000 accounts in 128 MiB, which is
1/16 of the account limit and of the heap. `HistoryIndexTest.keepsOnlyTheValidRowsOfAnInterruptedGap` covers the interruption.
