# review-08: an archive that joins millions of accounts runs out of heap

State: open.

Found by an independent model reviewer, who measured the rows but ran no archive of that size.

**How it shows.** The rows took 502 MiB for 1,000,000 accounts, and exceeded the default heap of 2 GiB for 4,000,000. A new archive, or one
after a gap, would exit at every start and copy no log. A larger `-Xmx` avoids that.

**Cause.** `HistoryWriter.writeGap` builds two rows for every account in one batch.

**Fix.** No fix has been tried yet.

**Test.** `ArchiveJoinMemoryTest.indexesTheOpeningBalancesOfAllAccountsWithinTheHeap` is an expected failure. It runs the indexer with
262,000 accounts in 128 MiB, which is 1/16 of the account limit and of the heap. With 100,000 accounts the indexer succeeded.
