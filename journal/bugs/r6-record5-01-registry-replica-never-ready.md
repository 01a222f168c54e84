# A registry replica stays unready while deposits keep arriving

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** At ten deposits a second, a follower that restarted after 9 s was `NOT_READY` until the deposits paused. It could not lead, and `doctor --before-restart` refused the other replicas. No data was lost. Release 9953d830 has the same code.

**Causes.** A follower that is behind the leader's pruned log copies the journal, and is ready after its next verification.

1. That verification waited for 250 ms without any task, and every applied record was a task.
2. The follower continues from the leader's base index at the start of the copy. At a higher rate the leader had pruned further by then, so the follower copied again without end, and acknowledged nothing.

**Fix.** The interval counts from the last copy or verification. While a connected follower lacks the entries, the leader prunes only once in 10 s.

**Cost.** The leader's Raft log can hold 10 s of further records.

**Failed attempt.** The second change alone left the test failing, which showed the first cause.

**Test.** `ReplicatedRegistryTest.replicaBehindThePrunedLogBecomesReadyWhileDepositsContinue`.
