# One sync in series

**Problem.** An acknowledgment waits for the operators' sync and then for the gateway's. On `reference.toml`, release 2dc7f208 had a p99 of about 3.6 ms, where Aeron's durable echo took 1.34 ms on the same machine.
The means were 952 µs from a majority's hash to the verification, and 844 µs in the gateway's hold.

Direct writes are built. The tail is designed and modelled, and **not built**.

## Options

A prototype switched between these inside one run, without any recovery code. Figures are p50 / p99 in ms, from two runs with under 1 s of steal.

| Option | First run | Second run | Verdict |
| --- | --- | --- | --- |
| 2dc7f208 | 2.09 / 3.46 | 2.31 / 3.81 | |
| Direct writes at the gateway, which all rows below include | 1.65 / 2.87 | 1.92 / 3.21 | Built |
| Operators execute before they write | | 1.71 / 2.74 | Had stalls of over 69 ms in a third run |
| One group commit in flight | | 2.00 / 3.12 | The shorter write is lost in waiting |
| **A tail on every gateway** | 1.14 / 2.03 | 1.19 / 2.05 | Chosen |
| Three fixed witnesses | | 1.17 / 2.11 | Loses orders if one witness is rolled back and another is not heard |
| One watermark, or one tail, for a host | 1.28 / 2.13, 0.89 / 1.67 | | One rolled-back file would count for several gateways |
| No witness and no logged hash | 0.65 / 1.31 | 0.70 / 1.38 | Unsafe; the bound of all options |

The disk needs about 50 µs for a write and as long for a flush, and flushes run one at a time. Buffered writes cost 40% more with seven writers. `fdatasync`, io_uring and a second write in flight gained nothing.

## Direct writes

The gateway keeps `witness-v1` open through the log's `DirectVolume`, and a sync wakes only the shards that hold a frame. The format is unchanged, and each record lies in one sector. `WitnessFileTest` loads all 256 mixtures of old and new sectors.

These runs alternated on a separate machine with 32 cores, in this order, with 40 s of peak load. Commit 72cffff5 also lacks the parallel windows. No promise was violated.

| Build | Steal, s | p50 | p99 | p99.9 | Worst second's p99 |
| --- | --- | --- | --- | --- | --- |
| 2dc7f208 | 100 | 3.06 | 7.84 | 11.6 | 12.9 |
| 72cffff5 | 40 | 1.97 | 4.77 | 6.8 | 7.6 |
| 2dc7f208 | 25 | 2.75 | 7.04 | 9.6 | 9.5 |
| 72cffff5 | 6 | 1.86 | 3.22 | 4.3 | 4.1 |
| 2dc7f208 | 9 | 2.45 | 4.29 | 6.4 | 7.3 |
| 72cffff5 | 4 | 1.86 | 3.26 | 5.1 | 5.4 |

The old build had more steal in each pair, so the medians overstate the gain. The quietest pair gives 0.6 ms of the p50 and 1.0 ms of the p99. Two syncs in series remain most of the time.

**Copy-on-write file systems.** The manual said that preallocation keeps a full disk from stopping these writes. That is false on Btrfs and ZFS. The gateway then releases nothing and sends its clients away, so nothing is lost, and the manual now says so.
`chattr +C` would cover neither ZFS nor snapshots, and any other writer can use up a reserve file. No such file system was tested; `WatermarkSyncerTest` injects the error.

## The tail's design

A **tail** is a committed **base** entry's term and index, and all entries after it. The names in brackets are the variants of [the model](branch-ids.md#the-model) that fail without a rule.

**The leader**

1. It sends tails only once `getTermStartIndex` is committed. A tail in an unconfirmed branch makes every later recovery require a branch that may never have been committed (`TAIL_IN_UNCONFIRMED_BRANCH`). So the base and all entries of a tail have one term.
2. With each hash annotation, it sends the entries since the previous one, and its commit index as the new base (`UNCOMMITTED_TAIL_BASE`). A tail therefore ends with an annotation (`TAIL_WITHOUT_HASH`).
3. It may omit any gateway and any tail, so it can choose by a budget of bytes and by each gateway's load. An excluded gateway gets none. After an omission it starts again from its commit index.
4. It encrypts each entry, and authenticates it with the history id, generation, term and index, under a key that only the cluster's operators have. A gateway could otherwise inject deposits in a recovery.
   The nonce must be random or include the leader's incarnation. The base, the last index and the annotation's hash are readable, and authenticated too.

**The gateway**

5. It appends a tail to a ring with one direct synced write, if its term is at least the adopted one (`NO_TERM_FENCE`), the watermark's and the stored tail's, and the ring then has every entry after the new base. A later term replaces the stored tail.
   A torn write must leave the previous tail readable, so the ring never overwrites an entry after the synced base. A tail that does not fit is dropped.
6. It releases the verified outputs of (term, index) without a further write if its synced tail has that term, and a hash of that index or a later one. Otherwise it syncs the watermark, as today. Revocations, commit notices and exclusion records always take today's path.
7. Its reply in a recovery has the watermark, its hash and the tail. It is sent after the writes in flight, so the tail covers every release.

**The recovery**

8. The tail's end counts as a watermark: its branch is required, and its position is a floor (`FLOOR_AT_TAIL_BASE`). Both hashes check the replay. A tail that fails authentication counts only as that floor.
9. An operator that does not lead **repairs** its log from a tail (`NO_REPAIR`) if all of these hold. It replaces its entries after the last common one, as for an append request.
   - The tail's end is more up to date than the log (`REPAIR_WITHOUT_COMPARISON`).
   - The log contains the tail's branch, and has confirmed no later one.
   - The log or its base has the term and index of the tail's base, or of one of its entries.
10. At the end of its query it **relays** each tail to all peers, which apply rule 9. One that did not restart may be the only one with the base (`NO_RELAY`). A node that still misses its own floor repeats the query, and with it a failed repair.
11. Exclusions keep their rules: a record raises the watermark of each gateway that stores it (`EXCLUSION_RECORD_WITHOUT_WATERMARK`), and a readmission follows the records' replacement (`READMISSION_BEFORE_RECORDS`).
    A handoff decision still leaves the cluster only after a gateway has confirmed its commit notice (`HANDOFF_BEFORE_WITNESS`).

In the model, these rules lose nothing while the gateways keep their disks and answer, whichever operators are rolled back. After power losses, any majority resumes with the gateways. A third of the runs send no tails, and so are today's protocol.

**Build order.** Rules 1 to 5 and 7 to 10 come first, while releases still wait for the watermark. Rule 6 follows once the simulator passes, and only under rules that no operator of 2dc7f208 can run, because it would ignore the tail.

**Open.** The model has no encryption, ring, torn write or second cluster. A gateway that returns after a loss exits with code 70 because its watermark is ahead of the leader. After a restart it cannot do so for the entries after its tail's base, since those may never have been committed.
Each tail write should also store the last released position, which narrows that gap to one write. The loss itself is the same as today.
