# Proofs of balance

A trader could verify only the withdrawn total. [The manual](../docs/settlement.md#proof-of-balance) describes the result. The target is 10 million accounts, without a later registration.

| Question | Chosen | Rejected, not built |
| --- | --- | --- |
| Where the root is signed | Inside `stateDigest` | A new field of the checkpoint, which a released registry, gateway or client would refuse after the handoff |
| Which leaves | A tree of their own | Equity in the withdrawal leaves: 200 MB would pass through the registry's Raft log before each registration |
| A leaf | 256 accounts, so 39,000 hashes and a proof of 7 kB | One account, which takes 20 million hashes before the operator can sign |
| Storage | The operator's memory, then one file on each replica, which the checkpoint vouches for | Files on the operators, and journal entries. The next epoch replaces lost balances |
| Who may read | Anyone who reaches the registry, like deposits | The wallet's key: a sub-account has none, and the page shows the neighbours anyway |

So the registry checks the sum after it has registered the checkpoint, and a sum above the vault withholds the proofs but not the claims. Before that, each operator's audit
has checked that money is conserved exactly.

## Measurements

Ten million accounts without positions, on four idle CPUs. Two alternating JVMs for each build, with four walks each, in milliseconds. The build before is 02c7b2fe.

| | Before | After |
| --- | --- | --- |
| Unpaced walk of the frozen state | 1,376 to 1,821 | 1,522 to 1,929 |
| Hashing the balances | | 134 to 297 |

Three replicas in one process, on a machine at a load of 70, one run with 10.24 million accounts: the upload took 5.5 s, the followers' copies 4.5 and 3.2 s, and a proof 7 ms.
The operator's heap holds 12 bytes for each account from the walk until the upload ends. No whole cluster of that size was run.
