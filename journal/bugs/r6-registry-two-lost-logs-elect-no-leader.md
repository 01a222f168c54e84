# No registry replica leads after two have lost their Raft logs

State: open. An alarm now names the cause and the remedy.

**Found by** a model tester, on real processes, who found no loss in 21 trials. It is the cost of [another fix](r6-registry-empty-replica-elects-old-journal.md).

**How it shows.** Two replicas have no Raft log, and the third has an older journal than one of them. All three run, and deposits, claims and checkpoints wait until the third's data directory is emptied.

**Cause.** A replica gets a new log only from a leader, or once all journals are equal. The third copies entries only from a leader, and needs another's vote to become one.

**Alarm.** A replica without a log names a peer whose journal has stayed behind its own for 3 s while none leads. It advises emptying that peer only if two replicas have the alarm, because two intact replicas that cannot reach each other cause it too.

**Considered, and not built.** The third could copy the others' entries. But its log can end with an uncommitted record of another branch, which it would commit as the leader, and every replica would then discard its journal as diverged.
So it must drop its log, and only if both others have none. That needs a new request between the replicas, and a restart of the Raft node in a running process.

**Tests.** `ReplicatedRegistryTest.replicasWithoutLogsNameTheOneThatIsBehindUntilItIsEmptied`. `electsALeaderAfterTwoReplicasHaveLostTheirLogs` is an expected failure.
