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
