# r6-operations-05: `remove-archive` ignores the sites

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The command left the only archive in one of three sites, and `move-node` then refused that layout.

**Cause.** It had no check of the layout.

**Fix.** It calls `LayoutCheck`, and takes several names, so that all archives can still be removed.

**Cost.** With sites, one of two archives must be moved, or a third added first.

**Test.** `LayoutCheckTest.remainingArchivesCanLoseASite`.
