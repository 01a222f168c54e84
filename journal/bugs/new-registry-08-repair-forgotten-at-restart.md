# new-registry-08: a second restart keeps an archive from repairing a damaged block

State: fixed.

The fix of [new-ops-03](new-ops-03-bit-flip-drops-intact-blocks.md) caused it. An independent model tester restarted the archive before it had
reached an operator, and the hole stayed although every operator held the block.

The position to repair was only in memory. It is now the file `log/damaged-from` until the repair begins or proves impossible, at no further
cost. `EntryMergerTest.copiesADamagedBlockAgainOrKeepsTheBlocksAfterIt` shows it.
