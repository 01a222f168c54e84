# new-ops-08: a flipped bit in the last sealed block stops the archive at every start

State: fixed.

An independent model tester reproduced this lead. The copier read the last entry at its start, and did not expect damage.

A start now checks the last block of the last sealed file, and treats a damaged file like the open one: it keeps the intact
blocks, and the rest is copied again. A damaged entry that a stream is compared with counts as absent.

The fix has no cost. The sealed case of `ArchivedLogTest.losesOnlyTheBlockWithAFlippedBitInItsLastFile` shows it.
