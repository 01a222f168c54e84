# new-ops-03: one flipped bit in an archive's open file drops every block after it

State: fixed.

An independent model tester flipped a bit early in `open.log`. A restore from that archive lost 566 of 621 orders with no
warning, and a restart of the archive left a hole up to the latest checkpoint.

The scan took the first invalid block for a torn end. It now searches for the next valid header, and keeps each run of intact
blocks. The damaged block is a hole, which `restore` names. Reads of a sealed file also pass a damaged header.

A power loss can also leave an invalid block before a valid one, and the operators still hold that one. So a start first asks
them for the damaged block, and copies the log again from there if they have it.

If no operator holds the block, its entries are lost. Rows that the index had not yet saved are then missing up to the next
snapshot, as a marked gap; the tester's restart case still shows that gap.

The cost: a start reads and rewrites the open file, of up to 64 MiB, and a repair rebuilds an index that had passed the block.

`ArchivedLogTest.losesOnlyTheBlockWithAFlippedBitInItsLastFile` and
`EntryMergerTest.copiesADamagedBlockAgainOrKeepsTheBlocksAfterIt` show it.
