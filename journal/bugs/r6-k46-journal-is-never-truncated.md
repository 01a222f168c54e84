# The registry's journal was never truncated

State: open. The reported case is fixed.

**Found by** an earlier model review.

**How it showed.** The journal and the operators' copies grew by about 350 bytes for each transfer. By calculation, five deposits a second stopped deposits and claims within 28 days.

**Cause.** Replicas and operators restored the tables from the first entry on, and the tables kept every deposit.

**Fix.** The leader writes a snapshot as ordinary entries between two markers, so the hash chain, Raft and the receipts stay as they are. A journal that holds the end drops the entries before the start.
A replica that is behind the start replaces its journal, and shows nothing until it has the end. The same holds for a registry on old disks to which an operator returns its copy.
No hash links such a snapshot to the old journal. So it replaces none that the operators have confirmed, or that has accepted a later loss, and `declare-lost` counts as such a loss.

Before each snapshot, the deposits before the latest million and the latest checkpoint are pruned. Their request ids become ranges, which refuse a repetition.
One range for each wallet was rejected: after a few random ids it would cover all others. Ids share a range only if their first seven bits agree.

On real processes with three replicas and 3 million deposits, the operators' copies shrank, and returned the compacted journal after all replicas were put back to old disks.

**Failed attempt.** The transfers during a snapshot counted toward its size, so after a burst the next one came late. The end marker now states the size.

**Cost.**
- A wallet with random request ids can get `REQUEST_ID_REUSED` for a new one. No bounded table can tell all 64-bit ids apart. The command line now uses the time.
- A snapshot adds 5,000 rows every 250 ms, which each operator syncs on its log's disk, and the operator then rewrites its copy once. The effect on latency was not measured.
- An earlier release refuses a compacted `registry.db`. The first snapshot needs all replicas up.
- Checkpoints and fundings are kept for good, because saved proofs need the first, and anyone could spoil ranges of the second.

**Tests.** `JournalGrowthTest`, `ReplicatedRegistryTest.replicasBehindASnapshotCatchUpAndTakeItBackFromAnOperator` and `DepositRecoveryTest.copyStaysBoundedAndReturnsACompactedJournal`.

`JournalGrowthTest.acceptsAnUnusedIdBetweenTwoPrunedOnes` is an expected failure: a pruned range also refuses the unused ids in it.
