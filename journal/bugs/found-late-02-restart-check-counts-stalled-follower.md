# found-late-02: the check before a restart counts a follower that stores no entries

State: fixed.

**Found by** an independent model tester.

**Symptom.** One follower's log is full or its disk is stalled. `doctor --before-restart` approves the restart of another operator, and nothing is acknowledged until that one is back. Nothing is lost.

**Cause.** An operator reports itself as unusable only while it recovers or replays. It compares its execution with its own commit index, which stops with its log.

**Fix.** The asked operator counts no peer that lacks an entry which it held itself 0.5 to 1 s ago, or that has too little log space for new orders while its own log has enough.
If all logs are full the restart is approved, because the runbook needs it to raise `max_bytes`.

**Cost.** The check fails while a follower is briefly that far behind, and must then be repeated.

**Test.** `PartialFailureTest.peersAreNoMajorityWhileOneStoresNoEntries`.
