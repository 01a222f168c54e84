# ledger-08: A flipped bit in the header of one copy stops the registry

State: fixed.

**Found by** an independent model tester.

**Symptom.** With another write version in byte 18, every change got 503. With another `user_version`, the registry exited.

**Cause.** SQLite opens the first file read-only, which only an append shows. The second was taken for the file of another release.

**Fix.** Both are damage at the opening, so the file is renamed and caught up. Schema versions 3 to 5 are still refused by name,
because a later release may write them, and renaming both of its copies would be worse than a stop. Of the 32 bits of that field,
only the lowest leads there.

The reproduction restarts a registry without operators, so since [kb01](kb01-claim-paid-twice.md) it needs `registry --confirm-journal`
before its funding. A copy with that step and the same check was used.

**Cost.** None.

**Test.** `DiskFaultTest.repairsAFlippedBitInAnyByteOfTheHeader`.
