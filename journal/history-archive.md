# Keeping the history

## Problem

Operators pruned their log after each checkpoint, and fills lived in a ring in each gateway. After `kill -9` of all
servers `userTrades` answered as if there had been no fills. A backup was useless once the next checkpoint was registered.

All figures below come from a 32-core machine that other work kept at a load average of 40 to 100.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is stored | The input log, with history derived by the engine | The outputs: they are several times larger, and cannot restore an exchange |
| How it arrives | The export that a new cluster already uses | A second protocol on the feed port |
| Snapshots | Downloaded from an operator, paced | Encoded from the archive's own engine. A first start and a hole need the download anyway, and this way the copy of the log needs no engine, so an old binary keeps archiving through an upgrade |
| Index durability | No write-ahead log; the progress row is in each atomic batch | A synced index: it is derived data |
| P4 | The gateway gets the leader's position and log time, and the archive waits for both | The position alone: a restore reuses positions, so an index of the abandoned history would have answered |
| Replaced entries | Each stream overlaps the last archived entry, and steps back by doubling distances if it differs | Stopping with an alarm. A rolled-back disk can replace verified entries that no client saw, with no administrator involved |
| Pin on the operators | By epoch, like a new cluster's | By log index, which frees space sooner while an archive catches up. Written first; not measured |
| Default retention | Everything | Any number of days silently deletes what cannot be replaced |
| Gaps | Per account, from its sequence number at the gap's end | One global start time would have made every account of an upgraded exchange incomplete for good |

## The store

Ten million synthetic fills, one row each, in sorted batches of 100,000, with 256 MB of cache. One run each. The SQLite
variant of `StoreBenchmark` is in commit 526669b.

| | Rows a second, first and last fifth | Disk | Page of 500 in one market, p50 / p99 |
| --- | --- | --- | --- |
| RocksDB 11.8 | 461,000; 275,000 | 454 MB | 0.38 / 8.3 ms, through the whole reader |
| SQLite 3.54, `WITHOUT ROWID`, WAL | 89,000; 43,000 | 1.5 GB | 0.10 / 0.5 ms, the bare range scan |

SQLite reads faster and was already a dependency, but the reference load places 86,000 orders a second. RocksDB's
`linux64` artifact holds five architectures; one of them is 6 MB.

The first layout keyed fills by market only and merged the markets on reading. A page over all markets then had a p99 of
94 ms at 10 million fills, and 36 ms at 100 million on a calmer machine. A second row under market 0 brought the first
figure to 6 ms, for twice the disk on fills. Orders outnumber fills eight to one, so they keep the merge: 15 ms at p99.

## Catch-up

A rebuild of the index over 38 s of the reference load at 200,000 messages a second. The variants ran at the same time,
three times. The figures are multiples of the live rate.

| Variant | By wall time | By the CPU time of the writer's thread |
| --- | --- | --- |
| One thread builds, sorts and writes the rows | 1.6, 1.7, 1.6 | 1.8, 1.8, 1.7 |
| An integer pre-sort, and building and sorting on a thread of their own | 2.0, 2.6, 2.5 | 3.0, 3.0, 2.9 |
| Encoding on that thread too | 2.0, 3.0, 3.0 | 4.1, 4.1, 4.0 |

The guess was that RocksDB's insert was the limit. A profile gave it a fifth of the thread, and the comparison sort 40%,
in cache misses. The pre-sort alone gained 14% of CPU time. Smaller batches, meant to stay in the cache, lost: 2.0 at
16 MiB, 1.7 at 4 MiB and 1.3 at 1 MiB, probably because fewer of an order's states collapse into one row. The first
variant had once reached 2.7 alone, so the machine's load moves these figures more than any one change does.

## Found by tests

An ascending ledger page that ended between a fill's profit and its fee lost the fee, because the cursor pointed past
the stored row. Reading every random history in pages of three, in both directions, showed it at once.
