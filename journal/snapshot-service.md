# Snapshots, certificates and transfer

**Problem.** A 2 GB snapshot must be saved, signed and copied to an empty operator without delaying a log sync, and the
signature exchange must survive any crash, outage or lost message.

## Decisions made from the design's figures, without building the alternative
- **One agent does everything, and blocks on its own volume.** Separate encoder, writer and network agents would need
  three rings and buffer ownership rules. One thread hashes at 1.5 GB/s, several times the paced rate.
- **Peers send their whole checkpoint state in every summary**, about 3 KB twice a second, instead of one message for
  each signature. A restart, a lost link and a retracted signature then need no protocol of their own.
- **An operator signs only what its present engine computed.** A restore retracts its signatures. The first idea was
  never to sign two different checkpoints for one epoch, but after a three-way split each operator would then meet the
  others' old signatures on replay and be outvoted forever. The registry keeps one checkpoint for each epoch in any
  case, and its certificate overrides a local one.
- **The checkpoint carries the deposited total**, which the design's list lacks. An operator cannot check the vault
  while the registry is down, and must still sign. So the operator audits conservation against that total, and the
  registry compares the total with what it received.
- **The registry keeps only the latest leaves.** Lifetime totals never fall, so older proofs stay valid but are never
  needed. That also lets the certificate queue drop its oldest entries.
- **A retired chunk file becomes the next scratch file.** Overwriting allocated blocks avoids a file system journal
  commit for each write, and an unlink of 2 GB, both of which a log sync can wait behind.
- **Repair and resumed download are one loader:** take the chunk from the local file if its hash matches, otherwise fetch
  it. Deleting a damaged snapshot first would fail when two operators are damaged in different chunks.
- **`restore` refuses a history older than the latest registered checkpoint.** A forced rollback would credit balances
  that the vault may have paid, and operators would be outvoted by the registry's certificates for the replayed epochs.

## One run at full size
The reference workload with 16,300 sessions, 16 million resting orders (2.3 GB of state), 200,000 messages/s and 30 s
epochs; a follower lost its disk at 42 s. Other jobs kept the 32-core machine at a load average above 70, so latencies
say nothing and the durations are upper bounds.

| Figure | Value |
| --- | --- |
| Snapshot file | 428 MB, a fifth of the state in memory |
| Save | 7.4 to 11.6 s; the pace allows 2 s, so the pace was not the limit |
| Epoch end to registration | At most 12.3 s |
| Longest matching stall | 1.09 ms |
| `lucerna replay` of 3.6 million messages, JIT warm-up included | 768,000 messages/s; it reproduced the signed digest |
| Wiped follower under 1 s behind | 57 s, against a bound of 30 s |

**Wrong guess: a local state is always the best start.** The wiped follower started from the genesis, because the leader
still held that log: keeping one more epoch of log for replay had removed the only reason to download. It replayed 16
million preloaded orders and recomputed two old snapshots. Now an operator waits up to 1 s for its peers' summaries and
downloads a later snapshot if one exists. Unit and process tests cover the change; its time at full size is not measured.

A rejoin still replays the log since the last epoch end. With ten-minute epochs at peak load that is up to 120 million
messages, which no replay rate measured here brings within 30 s.

## Faster replay
`lucerna replay` read, executed, hashed and took page faults on one thread. It now uses one for each, and prefetches across
entries. With the engine changes in `engine-speed.md`, alternating on 4 cores at a load average of 140 to 260, 7.3 million
messages on 16 million orders ran at 758,000, 698,000 and 769,000/s before and 1,180,000, 1,181,000 and 1,164,000/s after,
to the same digest. The threads were not measured by themselves.

The wiped-follower run was repeated once, at a load average above 300. The follower voted again 8.2 s after its restart,
once it had the log. The run was cut off about 13 s after that restart with 302 of 430 MB downloaded and loaded, so the
time until it is under 1 s behind is still not measured. One thread receives, hashes, writes and decodes the chunks.

## Millions of withdrawing accounts
The leaves of a checkpoint were a JSON array, about 50 bytes each, and the Merkle tree held an object for every node. A
million leaves filled the request body, and four million would have filled the registry's heap.

Uploading only the changed leaves, or in pages, needs state and recovery rules on both sides. Account ids end at 2^22, so
all leaves are 48 MiB when packed, and one request suffices. They are now one array, base64 in JSON, and the tree stores
only its levels from 64 leaves upward. `RegistryServerTest` registers and pays such a checkpoint.

## No heap leak in the registry
The two-hour soak saw the heap grow from 17 to 48 MiB without a full collection. I ran as many transfers in 4 minutes:
`bench reference.toml --scale 0.01` with 2 s epochs and 150 deposits and withdrawals a second, plus 12,456 short TLS
connections. The live heap after a full collection was 13.5, 13.7, 13.3, 13.5 and 13.5 MB at intervals of a minute, over
130 checkpoints and 35,099 payments. Resident memory rose from 479 to 496 MiB, which was not traced.
