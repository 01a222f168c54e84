# found-late-02: the check before a restart counts a follower that stores no entries

State: open.

**Found by** an independent model tester.

**Symptom.** One follower's log is full or its disk is stalled. `doctor --before-restart` approves the restart of another operator, and nothing is acknowledged until that one is back. Nothing is lost.

**Cause.** An operator reports itself as unusable only while it recovers or replays. It compares its execution with its own commit index, which stops with its log.

No fix has been tried yet. The asked operator could compare each peer's `heldIndex` with its own of a second earlier.

**Test.** `PartialFailureTest.peersAreNoMajorityWhileOneStoresNoEntries` is the expected failure.
