# Taking a consistent state without a pause

## Problem

Encoding 2.6 GB of state takes 3 s of CPU, and matching may stall for at most 1 ms.

## Options

Both are in `CheckpointBenchmark`, since commit `a946757`. The second engine exists only there.

1. **Copy-on-write of single records.** A record starts with a stamp. Its first write after a freeze copies it to a pool.
   The reader copies the live record and then checks the stamp, so there is no lock.
2. **A second engine** executes every batch on another thread, and pauses to encode.

Three alternating runs of each on 16 million orders, in batches of 20, with one checkpoint. "Scattered" aims every cancel
and amend at a uniformly drawn old order, and grows the book by 2.6 million orders during the run.

| | Copy-on-write | Second engine |
| --- | --- | --- |
| Reference mix at 200,000/s for 15 s: added memory, MiB | 5, 4, 4 | 2693, 2685, 2688 |
| Matching thread busy, s | 2.55, 2.85, 2.52 | 2.77, 3.09, 2.81 |
| Second thread busy executing, s | 0 | 2.97, 4.01, 3.05 |
| Median batch latency outside / during, µs | 15/17, 14/36, 14/15 | 16/14, 15/18, 15/14 |
| p99 outside / during, ms | 5.3/7.7, 10.0/5.8, 6.9/8.0 | 6.1/5.5, 43/24, 7.7/12.5 |
| Scattered mix at 600,000/s for 13 s: added memory, MiB | 483, 658, 720 | 3621, 3630, 3834 |
| Matching thread busy, s | 6.0, 9.0, 9.0 | 6.9, 11.6, 7.2 |
| p99 outside / during, ms | 12/11, 75/725, 30/80 | 59/9, 677/1224, 178/223 |

The machine had a load average of 70-80 on 32 cores and the runs had low priority. The p99 figures are scheduling delays
and separate nothing; that comparison needs an idle machine. Copy-on-write keeps a pool of 1/16 of the state (165 MB)
faulted in, which "added memory" leaves out in both columns. Its sort buffers take 16 bytes an order during the walk.

## Choice

Copy-on-write. It shows no cost on the matching thread above the noise, while the second engine doubles the memory and the
CPU at all times. `freeze()` took 71-264 µs in the reference runs (807 µs once in a scattered run), because it runs once an
epoch from cold caches. It took 99 and 114 µs once the warm-up compiled it.

## Records instead of pages, and a sort instead of a walk

Unlinking an order writes to four neighbours. With pages, or with links in the snapshot, each would be copied. So the
snapshot holds no links: the encoder scans a table, radix-sorts it by id, and gathers the records with prefetching. A
cancel then copies only the order and the few hot records around it, and the bytes do not depend on the allocator. Walking
the books instead would be 16 million dependent misses, about 5 s by the measured latency; it was not built.

Varints make an order about 25 bytes instead of 128, so a snapshot is 430 MB.

## Restore

12-13 s for 16 million orders on the overloaded machine, against a goal of a few seconds. A profile of a smaller restore
was flat: decoding 25%, page faults 20%, linking 18%, books 15%. First touch of memory ran at 0.3-0.6 GB/s here, and the
restore is single-threaded. Faulting pages in from other threads is the next thing to try. That, and a restore on several threads, are in
engine-speed.md.
