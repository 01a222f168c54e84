# How the log reaches the disk

**Problem.** The sync is the largest part of an acknowledgment, and on the test machine three operators share one virtio
disk (write-back cache, no FUA, one queue, ext4). So `O_DSYNC` is a write followed by a flush, and the kernel runs one
flush at a time. An epoch of 120 million messages must also fit 8 GiB.

## Write options
A C program issued back-to-back writes into prefilled files, 1 s a setting, two runs. Latency of one write in µs.

| Writers | Setting | p50 | p99 |
| --- | --- | --- | --- |
| 1 | 4 KiB, `O_DIRECT + O_DSYNC` | 157, 156 | 302, 332 |
| 3 | The same | 280, 298 | 548, 688 |
| 3 | Rewriting the last block (1,700 new bytes a write) | 243, 291 | 529, 557 |
| 3 | 2 KiB, aligned to 512 bytes | 316, 320 | 606, 631 |
| 3 | `O_DIRECT`, then `fdatasync` | 301, 289 | 545, 721 |
| 3 | Buffered `O_DSYNC` | 283, 283 | 497, 544 |
| 3 | `O_DIRECT` with no sync (not durable; for reference) | 136, 118 | 381, 238 |
| 3 | 2 writes in flight each | 375, 414 | 671, 950 |
| 3 | 4 writes in flight each | 571, 564 | 1,094, 1,127 |
| 3 | 64 KiB | 353, 345 | 627, 700 |
| 3 | 256 KiB (about 500 MB/s each) | 496, 507 | 819, 1,006 |

A second program modelled the cluster: an entry every 25 µs, followers 50 µs later, time until two of three logs hold it.
Other builds were running, so only the quieter of two runs is usable.

| Setting | p50 | p99 |
| --- | --- | --- |
| One write in flight | 360 | 606 |
| Two in flight | 567 | 929 |
| The third log syncs only every 3 ms | 325 | 1,087 |
| Beside three 128 KiB writers at about 60-95 MB/s each (synced or not, extending or not) | 596-696 | 1,271-1,715 |
| The same in the idle I/O priority class | 685-697 | 1,472-1,621 |
| Beside three 1 MiB writers at the same rate | 558-576 | 2,954-4,287 |

## Decisions
- **One write in flight.** The guess was that a second one would hide the wait for the running sync. It does not: the
  device serves requests in turn, so each write slows down by more than the wait it saves. A device with FUA and several
  queues may differ; none was available.
- **Rewrite the last block.** It costs nothing, and removes the padding: 4 KiB for each of 4,000 syncs a second would be
  9.8 GB an epoch, and 512-byte alignment was slower and needs a foreign call. The price is the assumption that a sector
  is written atomically.
- **No lazy third log.** It gains a tenth at p50, but the two others then have no substitute for a slow sync.
- **Background writes are small and avoidable.** I/O priority changes nothing, block size does. Segments are filled in
  128 KiB steps, can be filled ahead (`preallocated_bytes`), and are kept for reuse after pruning.

The floor for the disk alone is therefore about 0.6 ms at p99 on this machine, of a target of 0.75 ms for everything.

## Torn writes and damage
With chained checksums alone, a bad record could be a torn end or damage in front of acknowledged entries. Since writes
are sequential, a self-validating marker at the start of each write settles it: a marker after the bad record proves that
the record had been synced. Its tag includes a secret, or a client could plant one in an order and make every log look
damaged after a power loss.

Truncating in place was rejected: a torn overwrite can leave old records that validate again behind an identical new
one. A truncation starts a new segment instead, and the rest of the old one is returned to the volume.

Validating only the last segment at start was rejected too. Damage would surface during a later read, and the scan is
small beside the replay of the same entries.

## Throughput
One log, 1 GiB of 8 KiB entries, one run at a load average of 40: 476 MB/s while filling new segments, 778 MB/s into
recycled ones, 514 MB/s for a reader behind the cache, and 1.8 s for the start-up scan.
