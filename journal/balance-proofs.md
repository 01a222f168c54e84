# Proofs of balance

A trader could verify only the withdrawn total. [The manual](../docs/settlement.md#proof-of-balance) describes the result. The target is 10 million accounts, without a later registration.

| Question | Chosen | Rejected, not built |
| --- | --- | --- |
| Where the root is signed | Inside `stateDigest` | A new field of the checkpoint, which a released registry, gateway or client would refuse after the handoff |
| Which leaves | A tree of their own | Equity in the withdrawal leaves: 200 MB would pass through the registry's Raft log before each registration |
| A leaf | 256 accounts | One account, which adds 10 million inner nodes to hash before the operator can sign |
| Storage | The operator's memory, then one file on each replica, which the checkpoint vouches for | Files on the operators, and journal entries. The next epoch replaces lost balances |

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

## Independent test (model-labelled)

The first version gave any account's proof to anyone, and each proof had the equities of 255 other accounts in plain text. Both are fixed.

- The registry needs the wallet key or the owner key. It reads no clock, so a request names the last epoch that it may show. Each entry has its owner's id, because a sub-account has no key there.
- A leaf has a salted hash of each entry. All operators need the same salts, and share no secret but the state, so the salts derive from the root of its chunks. A proof has only a hash of that root.
- This costs one SHA-256 for each account, 16 bytes of heap instead of 12, and a proof of 17 kB instead of 7. Hashing 10 million accounts took 1,573 to 1,902 ms on one thread, and 532 to 1,448 ms on four
  (four runs each in one JVM, the first the slowest, at a load of 50 to 90). The snapshot thread waits for it, so the checkpoint is that much later. No cluster of that size was run.
