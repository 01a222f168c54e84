# lead-manifest-request: a restoring operator asks a frozen peer twice

State: fixed.

The simulator found it when the fix of found-last-03 shifted the timing of an existing test.

**How it showed.** A restore took 310 ms instead of 210 ms, because two requests for the manifest in a row went to the frozen holder.

**Cause.** The holder was chosen by a counter modulo the number of holders, and that number grows as their summaries arrive.

**Fix.** The request goes to the holder that was asked longest ago, or never.

**Cost.** None.

**Test.** `KnownFailuresTest.restoreDoesNotWaitForASnapshotPeerThatHasFrozen`, unchanged.
