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

## A second review

A model that had not written the module read it for wrong answers. Each row has a test.

| Fault | Fix |
| --- | --- |
| After a gap, any order id above the last indexed one counted as new. A cancel of an old order then gave a range of ids a false creation time, which also hid the gap from a query by id. It failed on 12 seeds of 12 | The writer takes the last order id from the engine at the gap's end |
| A mass cancel is acknowledged before the engine emits its orders' events, so the history showed them as open (P4) | A read of that account's orders waits while it has voided orders |
| An indexer that read during a truncation of the log took the missing entries for a hole, and waited for the next snapshot | The truncation holds the log's lock, and clears the indexer's known holes |
| Retention used the archive's wall clock, and kept its maximum. A short forward step would have expired everything | Files expire by the earlier of that clock and the log time. The reported gap did too at first, but RocksDB deletes rows by the wall clock, so reads would have omitted them silently. The gap follows the wall clock again, and a rebuild removes it |
| Imported fills filled only the first gap, came from one file, and were stored 1 ms early in the gap's last millisecond | Every file is imported into every gap, at the fills' own times |
| `cluster down` killed gateways of 0.1.0, which save their fills only on SIGTERM | It drains the gateways first |
| An operator without `archive-N.toml` forgot the archive at a restart | It keeps a marker file from the archive's first report on |

### The upgrade from 0.1.0

The old gateways' fills must reach the position at which the archive's history begins.

| Option | Verdict |
| --- | --- |
| Wait up to 30 s before restarting the gateways | The first form. A snapshot of 2 GB takes 85 s to download, and separate hosts had no wait |
| Operators keep their first snapshot for the archive | It holds only while the log's budget lasts |
| The new cluster is not ready until an archive indexes | Chosen. Both procedures announce through that one check, and gateways restart only after the handoff |

`ReleaseUpgradeTest` then passed 7 runs of 7, each alone, at load averages of 27 to 93.

### Rebuilds after two changes of the rules

| Option | Verdict |
| --- | --- |
| Keep every rules version in the engine | It ends the rule that a release deletes old code |
| Archive the outputs too | A second copy of the history, written all the time for a rare need |
| Run an old release to rebuild its part | The administrator must keep every release, and each must write the newest index format |
| A RocksDB checkpoint of the index after the first snapshot under each rules version | Chosen. It is hard links at first. A later index format must migrate it |

On processes, an exchange went from 0.1.0 (rules 2) through rules 3 to a build that runs only rules 3 and 4. With `index/`
deleted, the fills, orders and statement were unchanged. With the checkpoints deleted too, the part under rules 2 was a gap.

### An absent client, and a restore

A client submitted 200 orders and halted without reading a result. The exchange traded 70 orders a second and was upgraded.
After 613 s the client found 57 filled, 103 open, 20 cancelled and 20 never accepted. Its resumed stream equalled the 360
events that a second session had recorded live, and its ledger equalled its change of cash.

Then all operators and gateways were killed under that load, and the operators' disks deleted. The last registered
checkpoint was at position 48,543, and an operator had verified 48,705 just before. `restore archive-0` reached 48,707.

### CPU time

A rebuild over 60 s of the reference load with 16 million orders, at a load average of 60 to 74, one run each. CPU is in
seconds for a second of the log.

| Memtables | Times the live rate | CPU | Of it, the writer's thread |
| --- | --- | --- | --- |
| 256 MiB | 3.3 | 1.19 | 0.29 |
| 24 MiB, flushed eight at a time | 4.2 | 1.00 | 0.16 |

Almost half of the writer's time was the search in the skip list. In a memtable of one batch, sorted rows are appended.

Before that, two runs over a slightly different range compared collectors. With ZGC the collector took 38% of the CPU time.
The serial collector, with a young generation of 1 GiB, compact headers and huge pages, took 1%, and the total fell by 45%.
The four options were not timed apart, and the run with ZGC also recorded a profile.

### The effect on acknowledgments

Runs on the idle machine differ by more than 5%, so three runs of 150 s instead paused the archive for 9 s in every 25. The
figures are medians of the p99 of each second, in ms. These runs had 256 MiB memtables and a rate limiter. In the last two
the archive ran under `SCHED_IDLE`, and the CPU placement counted its time as idle. Neither is in the product.

| Archive's files | Steal | Paused | Current | Catching up | Worst second |
| --- | --- | --- | --- | --- | --- |
| On the logs' disk | 96 s | 3.8 | 8.1 | 4.7 | 32 |
| On the logs' disk | 1 s | 1.06 | 1.30 | 1.21 | 31 |
| In memory, in place of a disk of its own | 1 s | 1.01 | 1.04 | 1.10 | 2.0 |

So with neither the disk nor the CPUs contended, the archive cost about 3% (5% by the means), in that one run.

- RocksDB's auto-tuned rate limiter, with a period of 3 ms, was meant to spread the writes. On the disk the index then fell
  27 and 82 s behind. It wrote about 20 MB/s, the limiter's floor, probably because a writer that waits for the disk never
  drains enough periods to raise the rate. Removed.
- The file system discards deleted files, which took the disk 33 ms for 256 MB. That probably makes the worst seconds.
  Paced deletion was not built: on a disk of its own it would only waste space.

### Pages of orders

Each order of a page cost a seek for its creation time, through every memtable and level. The row now holds the age of a
recent order. Through the SDK at 40,000 messages a second, in two simultaneous runs on an overloaded machine, a page over
all markets took 12.8 ms instead of 17.0 at the median, and 28 ms instead of 39 at p99.

### Result

docs/history.md has the last runs, with default settings and 30 s of peak. The target of 5% is missed on a shared machine.

| Run | Steal | Idle CPUs | Disk writes, MB/s | p50 | p99 | p99.9 | Median 1 s p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without | 18.6 s | 2.7 | 65 | 0.82 | 3.79 | 5.3 | 3.76 |
| With | 0.9 s | 0.7 | 152 | 0.66 | 3.69 | 26 | 2.07 |
| Without | 0.5 s | 2.8 | 90 | 0.62 | 1.27 | 2.3 | 1.13 |
| With | 1.1 s | 0.6 | 150 | 0.68 | 4.08 | 17 | 2.14 |
| Without | 0.1 s | 2.8 | 101 | 0.52 | 0.96 | 1.3 | 0.86 |
| With | 0.2 s | 0.8 | 153 | 0.60 | 4.45 | 42 | 1.27 |

Each run with an archive had two to four seconds with a p99 of 11 to 50 ms, which the earlier run in memory lacked. Not
tried: paced deletion of the index's files, `SCHED_IDLE` in the product, and an archive on another host at this load. Why a
page takes 100 ms at the peak, against 10 ms at a fifth of it, was not traced. Each read waits for the pending batch, and
the archive had less than one idle CPU.

## Size and speed at the reference load

These figures are from the reference workload, at 200,000 messages a second with 16 million resting orders. All servers and
clients share [one machine](../docs/performance.md) and its disk. There were three runs:

```sh
lucerna bench bench/workloads/reference.toml --set phase.peak.duration_s=30 --archive
```

| Figure | Value |
| --- | --- |
| Acknowledgment p99 | Before that pacing, 3.7 to 4.5 ms during the download of a snapshot, against 1.0 to 1.3 ms without an archive on a quiet host. |
| Longest lag | 0.44 s for the log; 0.57, 0.93 and 1.05 s for the index |
| CPU, in one run | 2.2 cores, of which compactions take one |
| A page of 500 rows through the SDK, in one run | 83 to 115 ms at the median, by kind; 0.66 s at most. It includes the wait until the index has the latest entry |
| Rebuild of the index, with nothing else running | 5.0 times the live rate |
| Log | 11 bytes a message: 185 GB for a day at that peak |
| Index, after 150 s of peak | 54 bytes a message: 930 GB for such a day |
| Snapshot | 200 MB |

Inside the archive, a page of 500 synthetic fills has a p99 of 2.6 ms with 10 million stored, and 2.4 ms with 100 million
(`StoreBenchmark`, with no writes and the files in the page cache).
