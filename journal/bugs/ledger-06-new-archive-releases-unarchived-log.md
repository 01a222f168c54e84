# ledger-06: a second archive makes the operators prune entries that no archive has

State: fixed.

An independent model tester stopped the only archive, traded, and added another. That one started at the latest checkpoint and
reported its position, and the operators pruned the trade.

A report named only the last position. It now also names the archive's first position, and the first after its last hole. An
operator counts it only if the archive starts no later than the best one so far, and has no hole after what was archived. It
keeps those two positions in `archive-expected`.

Letting the new archive copy from the oldest entry that the operators hold was the first idea. It could not index those entries,
because no snapshot precedes them, and the old archive would still get a hole.

The cost: after the loss of the most complete archive, the operators raise their alarm and keep their log until the administrator
[declares the archives lost](kb10-history-lost-in-long-archive-outage.md). `ArchiveReport` has two more fields.

`ArchivePinTest.archiveThatLacksArchivedEntriesReleasesNothing` shows it.
