# A stalled disk at the registry's leader stopped transfers for 20 s

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** In 3 of 7 stalls, no follower took over for 20 s.

**Cause.** Raft notices only a stalled write to its log. A stalled write to `registry.db` ended the leadership after a fixed 20 s.

**Fix.** That timeout is 3 s, and 1 s more for each 4 MB of the record.

**Cost.** A replica whose disk takes longer for one write gives up its leadership.

**Test.** `ReplicatedRegistryTest.followerTakesOverFromALeaderWhoseJournalStalls`.
