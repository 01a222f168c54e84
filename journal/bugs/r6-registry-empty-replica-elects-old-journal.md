# A replica with an empty disk elects a leader with an old journal

State: fixed.

**Found by** a full CI run on a busy machine, in which `ReplicatedRegistryTest.emptyDiskFormsNoMajorityWithAReplicaThatIsBehind` failed.

**How it showed.** One replica was behind, one had an empty disk, and the third started. The one that was behind led, and lacked a checkpoint and a payment.
Operators with a later receipt would have refused that journal and returned the entries. That was not run.

**Cause.** The empty replica copied the journal from both others, and then formatted an empty Raft log. That log let it vote for any candidate, if the third replica answered later or failed. Release 9953d830 has the same code.

**Fix.** Without a leader, a replica gets a new log only once both others have the same journal as it. Otherwise those two elect the leader first.

**Rejected.** A new leader could copy from its peers, but a paused peer would then delay every failover.

**Cost.** If the replica that is behind has the only intact Raft log, no leader is elected until its data directory is emptied. That is [an open bug](r6-registry-two-lost-logs-elect-no-leader.md).

**Test.** `ReplicatedRegistryTest.emptyDiskThatHasCopiedTheJournalElectsNoReplicaThatIsBehind`.
