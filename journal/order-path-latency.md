# Latency of the order path

**Problem.** The target is a p99 of 0.75 ms at 200,000 messages/s, and the requirement 2 ms. Neither was reached.

All figures are single runs on an otherwise idle 32-core virtual machine whose host has other tenants. The time that its
processors waited for the host varied from 0.4 to 240 s a run, which is more than most of the differences below. "Small" is
2 million orders and 4,300 sessions, for 10 s.

## Structure
- **One ring of slots for three threads.** The engine writes into the slot, and hashing, release and the feed read it
  there. A byte ring would have needed fragments for large outputs. Buffers are pooled apart from the slots, or 8,192
  slots would each grow to the largest batch.
- **The consensus thread hashes.** That keeps SHA-256 off the matching thread without another hop. In a profile of
  the leader's consensus thread the kernel took over half of the time.
- **A replay discards its oldest outputs.** Nothing is verified before the first entry of the new term, so holding them
  would stop execution.
- **The verified hash waits up to 300 µs for another frame** to the same follower, and the feed thread is woken only for
  a backlog. Neither was measured alone.

## Threads and shards (small, 200,000/s)
| Setting | Append to verified, mean | p50 | p99 |
| --- | --- | --- | --- |
| 8 shards, blocking | 1,121 µs | 1.82 ms | 4.8 ms |
| 8 shards, spinning, a run with heavy host contention | 5,342 µs | 2.96 ms | 32.5 ms |
| 8 shards, spinning, pinned | 996 µs | 1.19 ms | 3.3 ms |
| The same without full-feed subscribers | 773 µs | 1.01 ms | 2.5 ms |
| 6 shards, spinning | 779 µs | 1.06 ms | 2.4 ms |
| 6 shards, spinning, pinned, two runs | 712, 714 µs | 0.97, 0.95 ms | 2.5, 3.0 ms |
| 4 shards, spinning | 643 µs | 0.94 ms | 4.2 ms |

Each shard costs the leader a read and a write per duty cycle, so fewer shards lower the median, until the bursts
saturate them. Pinning cut the log writers' wait for a core from 10% of the time to under 1%, and the median by a tenth,
with no gain at p99. It was not built in, because two clusters share the machine during an upgrade.

## Checkpoints (full state)
| Snapshot writes | Duration | p99 inside / outside |
| --- | --- | --- |
| 50 MiB/s, 128 KiB, more host contention | 12.3 s | 8.5 / 4.0 ms |
| 200 MiB/s, 256 KiB, pinned | 5.3 s | 6.5 / 2.7 ms |
| 100 MiB/s, 128 KiB, two runs | 8.0 s | 5.9 / 7.0 and 6.0 / 9.5 ms (the second includes faults) |

All three pace each request and sync once at the end; the earlier form, which synced every block of a 1 MiB burst, had
a p99 of 6.1 to 6.4 ms in checkpoints in three full reference runs, against 3.5 to 5.8 ms for the middle setting
(baseline.md; other changes lie between the two commits). The slowest pace did not hide the snapshot in its one run. The middle setting was
kept. The gateways' watermark also stopped being renamed into place each second, which commits the file system's journal;
its gain was not measured alone.

## Slices of pending work
Every batch runs one slice, and the leader closed 11,000 batches a second whatever the engine's backlog. During a mass
cancel of a million orders p99 was 352 ms and orders were refused. With at most 3 partial batches in flight while work is
pending, and 32 otherwise, it was 53 ms with none refused. The first run had more host contention.

The feeds were then the limit (p99 506 ms), so the slices shrank: from 512 removals to 16 plus one for 64 input bytes, and
from a scan budget of 4,096 to 1,024, with 6 batches in flight. On another machine the mass cancel then had a p99 of 9.9 ms,
with 9.5 ms on the feed. The crash went from 602 ms with 1% refused, before either change, to 14 ms with none, but its
liquidations take 1.5 s against a bound of 1 s. One run with a budget of 2,048 gave 1.4 s and a p99 of 48 ms while a test
suite was running beside it, which decides nothing. The effect of the smaller scan slices on the reference load is not
established: the only run had 184 s of steal time and a p99 of 8.6 ms.

## Not tried
- A snapshot pace of 25 MiB/s with 64 KiB requests.
- The order port on its own thread. The leader's cycle is 170 µs at 600,000/s and a request waits for about 2.7 cycles;
  the estimate is a gain of 0.2 ms in bursts.
- Warming the leader's paths on followers. The second of a handoff has a p99 of 41 ms although the pause is 7 ms; code
  that a standby never ran is the suspect.
- io_uring, and other collectors than ZGC.
