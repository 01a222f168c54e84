# A registry follower votes for a leader whose entries it rejects

State: fixed.

**Found by** a model tester, on real processes with random old and empty disks. The second cause was found by reading.

**How it showed.** After all Raft logs had been replaced, two replicas lost `registry.db`, and the third got an earlier disk. One was elected again every 2.6 s, and the registry served nothing.
The lost journals were not the cause: two replicas that lose only `registry.db` recover by themselves.

**Causes.** A follower rejects entries at or below its base index, and takes another term for that base only from a leader that has committed so far. A leader that needs this follower commits nothing.

1. The earlier disk's base belonged to the replaced logs. Its votes kept the elections going, during which the restarted third replica did not complete its recovery.
2. A follower that had copied the journal stored 0 as its base's term, until the leader's next request. If the leader stopped just then, the two formed no working majority after its restart.

**Fix.** A follower takes its base's term from the request that requires the copy. If the leader has an entry at or below the follower's base with a later term than the base, the two logs have different histories.
The follower then deletes its log, keeps its journal, and joins like any replica without a log.

**Cost.** The deletion [can leave no majority](r6-registry5-01-log-deletion-leaves-no-majority.md). A base with the term 0 that an earlier release has stored still needs one commit by the other two replicas.

**Failed attempt.** A comparison of only the entries below the base left the tester's run without service.

**Tests.** In `ReplicatedRegistryTest`: `deletesALogWhoseBaseConflictsWithALeaderThatCannotCommit`, `catchesUpADiskFromBeforeAllLogsWereReplaced` and `replicaWhoseLeaderStopsDuringTheCopyFormsAMajorityWithIt`. `servesAfterTwoReplicasHaveLostOnlyTheirJournals` needed no fix.
