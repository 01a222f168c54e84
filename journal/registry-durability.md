# The registry's durability

## Problem

The registry was one SQLite file with a write-ahead log. On an old copy it forgot payments and reused deposit numbers. A
copy of `registry.db` without its log was empty and started as a new registry. A backup put in place was corrupted by the
stale log. One disk cannot know that it is old, so any fix needs a second one.

## Options

| Option | Verdict |
| --- | --- |
| Keep the journal on the operators | Claims would stop with the trading cluster, and the journal would have to move at each upgrade. Not built |
| Three registries under Raft, or PostgreSQL with a synchronous standby | Writes would survive the loss of a host, which nothing requires: trading does not wait for the registry. It costs more processes in every start, and the released clients know one address. Not built |
| Replay requests at a second registry | Both must then decide alike across releases. Rows need no rules. Not built |
| Two copies of a hash-chained journal of rows; a write needs both | Chosen. Either copy holds all that was confirmed, so recovery is "the longer one is right", with no election |

The tables are rebuilt from the journal at each start. The first plan kept them in the same file, but
`PRAGMA integrity_check` does not detect a changed value, and a stale log can mix the pages of two states. With only the
chain on disk, every byte that matters is under a hash.

The leaves of a checkpoint are up to 48 MiB, so a journal keeps only the newest, and chains their digest.

The mirror is written first. A failed append then leaves the local copy and the tables unchanged, and reads go on.

The files use SQLite's rollback journal. `cluster down` kills the process, so with a write-ahead log a plain copy of the
file could always lack the last commits. This costs more syncs for each commit.

## Cost

One client, 300 sequential fundings of one deposit, three alternating rounds after a warm-up. The machine had a load
of 60 on 32 cores, and all copies were on one disk.

| | Before | Mirror in the process | Mirror as a server |
| --- | --- | --- | --- |
| Median, ms | 1.65, 1.83, 1.53 | 7.02, 5.75, 6.08 | 13.07, 10.36, 9.33 |
| p99, ms | 11.3, 8.3, 8.2 | 25.3, 15.4, 15.5 | 34.5, 26.5, 20.8 |
| Restart with a million deposits, one run | 2.5 s | 6.6 s | |

The third registry also served a running cluster. Writes are serial, so this is 100 to 170 a second. Group commit is the
next step if a workload needs more. The start time grows with the history.

## Two old copies

They looked like a valid registry, which then took deposits under numbers that the engine had credited already.

| Option | Verdict |
| --- | --- |
| A third copy of the head, beside the keys | An image of the host rolls it back too |
| The registry reads the operators' status ports | Those are not authenticated, and it needs a new link to each cluster |
| Operators report their deposit cursor and registered epoch | Misses lost payments, and old copies that have grown since. One false operator could stop the registry |
| Operators return a receipt that the registry authenticated | Chosen. It covers every kind of entry, and nobody can forge it, so one is enough |

A registry cannot wait for a receipt without limit, because claims must work while the cluster is down. It waits 2 s. An operator
does not sync its receipt, to keep syncs off the log's disk, so after a power loss it may be half a minute old.

The refusal needed a way out, because every real backup is old. An accepted loss is an entry that voids the earlier receipts.

## Later changes

[Three replicas](registry-replicas.md) have replaced the mirror.

The wait of 2 s and the unsynced receipts were wrong: see [kb01](bugs/kb01-claim-paid-twice.md). An accepted loss now
[restores deposits](bugs/kb06-accept-loss-drops-deposit.md), and a mirror image with an unconfirmed entry is
[replaced](bugs/kb22-mirror-with-unconfirmed-entry.md).
