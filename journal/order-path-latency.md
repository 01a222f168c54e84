# Latency of the order path

**Problem.** The target is a p99 of 0.75 ms at 200,000 messages/s, and the requirement 2 ms. The first round reached neither.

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

## Second round: traces instead of histograms

A temporary build wrote every histogram sample with its time to shared memory, in all processes. That split each stage by
the phase of the workload's bursts, and lined stalls up across processes. [CPU placement](cpu-placement.md) gave the
largest gain. The rest, on 28 or 29 CPUs and 2 to 5 million orders, one run each unless stated:

| Change | Before | After |
| --- | --- | --- |
| The leader's links to the gateways on their own thread | Leader's cycle 58 µs; gateway request to result 705 µs | 21 µs; 630 µs |
| Prefetch for an entry while it is being synced | 15-18 µs for an entry of 15 messages | 6-11 µs for one of 13. The host was quieter too |
| Reno instead of BBR, switched on live sockets in one run | p50 1.28 and 1.22 ms, p99 7.0 and 6.7 | 1.15, 6.1. Within noise; kept, because pacing has no use here |
| Operators compile cold branches | Stalls of 12-28 ms at an epoch's end and at a snapshot's; maximum 73 ms | No stall of a server over 7 ms |
| Snapshots at 24 MiB/s instead of 100, with placement; three alternating pairs on an idle machine | p99 inside / outside 12.9 / 3.5, 5.9 / 3.3, 8.0 / 2.6 ms | 2.7 / 2.7, 2.3 / 2.1, and 144 / 3.5 with the stall that cpu-placement.md describes |

The time until two of three logs hold an entry, beside three snapshot writers in C; medians of five rounds, in µs:

| Snapshot writes | p50 | p99 |
| --- | --- | --- |
| None | 292 | 974 |
| 100 MB/s in 128 KiB, extending the file / overwriting | 399 / 349 | 1,184 / 925 |
| 20 MB/s in 32 / 128 / 512 KiB | 317 / 301 / 304 | 823 / 1,044 / 1,313 |

Compiling cold branches (`PerMethodTrapLimit=0`) cost the engine 17 to 83% in an offline replay. In a cluster at
1,000,000/s, three alternating pairs gave 0.53-0.60 µs a message with the flags and 0.50-0.54 without, so they stay.

### What is left at 200,000/s

In µs, on a quiet host. Bursts hold 11.6% of the messages, so the overall p99 is about the p90 of a burst.

| Stage | Between bursts, p50 / p90 | In a burst, p50 / p90 |
| --- | --- | --- |
| One sync | 152 / 237 | 156 / 246 |
| Append to verified | 319 / 427 | 352 / 501 |
| Gateway, request to result | 402 / 543 | 538 / 888 |
| Client | 465 / 635 | 697 / 1,229 |

In a burst the order port and the busier shards are 80 to 95% busy, nearly all in `send` and `recv`. A message waits for
part of a duty cycle at each of eight visits to those threads and the client's.

Executing an entry before it is committed would take the engine and one hop off the path, about 70 µs between bursts and
150 in them. It was not built: an operator whose entry is then replaced would have to restore its state, for 7 s or more.

### The highest rate

At 1,000,000/s the engine is no longer the limit: append to verified had a p99 of 4 to 6 ms. The 16 threads of the
gateways and of the load generator are. A burst is then 29,000 messages in 10 ms, in about 4,500 frames at 21 µs on each
side, with 390,000 delivered events at 0.1 µs: about 20 ms of work for each thread, and a message queues at each side
twice. The p99 was 30 to 570 ms in five runs, and a sixth had requests that the SDK's window could not take. The machine
has no CPUs left for more threads.

| Tried | Result |
| --- | --- |
| A saturated shard defers live events for up to 20 ms (commit 7cd2a78), with up to four reads of a busy client link in a cycle. Three alternating pairs at 700,000/s | p99 16.5, 17.8, 27.5 ms against 12.9, 20.6 and one run with 970 s of steal. The feeds' p99 doubled. The deferral was removed |
| Sessions that leave a slow gateway, first version, at 800,000/s | p99 of a second 100-1,500 ms against 17-27: under overload every move made more. Moves now need repeated evidence and another host |
| Unix sockets for links on one machine | A send takes 1.5-3.8 µs instead of 6-11. Not built: it would speed up the benchmark and no real deployment |

### Result

Three full reference runs, alternating with `baseline` on an idle machine (bccb8e7): p99 1.86, 1.93 and 1.69 ms against
5.06, 3.86 and 3.65; p99.9 2.4-3.0 against 11.8-14.8; maximum 7-13 against 44-81. The target of 0.75 ms would leave 0.25 ms
beyond the disk's own p99 for six hops and a burst. Not measured: what verification and TLS cost by themselves (TLS was
10-12% of a shard's and a load thread's profile), five operators on one machine, and a cluster with 20 GB of state.

A follower that lost its disk 35 s into an epoch was under 1 s behind after 39 s, against at most 24 s before this round.
The leader ended the epoch early for it 8 s after its start, and that checkpoint took 13 s. Whether that, or its restore
on the shared CPUs, cost the time was not traced, nor was the moment at which it voted.

## Third round: what is left in the socket threads

A closed loop of TLS echoes on one thread costs 20 µs a round trip with 16 connections and 28 µs with 5,000, and two
thirds of that is in the two sends. So instructions in the kernel set the cost, more than cache misses do. A quarter to a
third of all segments are pure acknowledgments: Linux sends one whenever two small segments arrive with none going back,
and no socket option prevents that.

The comparisons below are three alternating pairs on a machine whose steal changed from run to run, from none to 4 CPUs.
Only pairs of runs with similar steal are quoted. Latencies are p99 in ms.

| Tried | Result |
| --- | --- |
| Shenandoah with huge pages and compact headers, and huge pages for `malloc`, in the echo loop | 28-37 µs against 28-32. ZGC's heap gets no huge pages on these machines, and I had expected that to matter |
| Ten shards and ten load threads | No gain: 2.6, 4.4 and 44 against 3.0, 3.3 and 6.4. The order port's cycle in a burst grew from 130 to 190 µs at p90, and three CPUs were too few for the other threads |
| Load threads that write a quarter of their waiting sessions between two reads | Worse: 2.05 and 2.26 against 1.71 and 1.94 at 200,000/s, and twice the send lag at every rate, because feed events then came first. Removed |
| A shard writes a quarter of its waiting answers in a cycle, not 8. With it: the order port takes new frames between writes, one read of 64 KiB replaces four of 32, and the feed agent routes at most 256 KiB before it writes. The four were not timed apart | With about 0.5 CPU of steal, 14 and 15 against 22 at 600,000/s, 24 and 29 against 55 and 189 at 800,000/s, and 38 and 60 against 295 and 346 at 1,000,000/s. No difference at 200,000/s. At 1,000,000/s the full feed now lags by 0.1 to 0.8 s instead of 30 ms: orders come first. Kept |
| Half of the waiting answers | The same for orders, but the feed lagged by 0.7 s at 800,000/s in one run |

With no steal the full state gave 4.7 ms at 400,000/s, 11.7 at 600,000, 21 at 800,000 and 40 at 1,000,000. The load
threads' own lag was 4.5, 10 and 20 ms of the last three. At 800,000/s a load thread spent 33% of its time in the kernel,
16% in TLS, 17% on feed events (13 deliveries a message) and 25% on drawing and checking messages, and was never idle; the
shards were a quarter idle. Reaching 10 ms at a million needs about 35% less work in both, and no single item offers a
tenth of that.

Estimated from traces and not built: a second order-port thread would save about 80 µs of a burst's 1,400, for one more
CPU.

### Result

Three full reference runs alternating with `baseline` (ca73ead): p99 2.02, 1.35 and 1.47 ms against 7.84, 3.98 and 2.51. The
engine's fourth round lies between this and the second round's 1.69 to 1.93 ms, but so does a change of host, so the gain
over that round is not established. `upgrade.toml`, once, with 52 s of steal: gap 40 ms and a catch-up of 929,000/s, against 38 ms
and 1,064,000/s before. Still not measured: the cost of verification by itself, and a cluster with 20 GB of state.

## Fourth round: after the seven changes

[Early execution](execution-during-sync.md), [direct TLS records](tls-links.md), small risk scans and the market data tier
have their own entries. With all of them, at 200,000/s on 16 million orders and 32 Zen 3 CPUs without steal, from the
servers' histograms, in µs. The three switches of the next table were alternating in this run.

| Stage | p50 | p90 | p99 |
| --- | --- | --- | --- |
| One sync | 198 | 360 | 623 |
| Append to verified | 378 | 594 | 786 |
| Gateway, request to result | 515 | 764 | 1,095 |
| Client | 579 | | 1,210 |

Each switch changed every 3 s, in all eight combinations, for 100 s. The figures are medians over the seconds, in ms.

| Switch | p50 off / on | p99 off / on | Decision |
| --- | --- | --- | --- |
| The order port reads between two writes | 0.563 / 0.591 | 1.03 / 1.24 | I expected a gain of 30 µs. More and smaller reads make more entries, and lengthen each round of writes. Dropped |
| A follower writes its acknowledgment before it hashes | 0.569 / 0.579 | 1.15 / 1.10 | Within noise, also in six shorter runs. Dropped |
| A commit notice waits 200 µs for the next entry | 0.577 / 0.571 | 1.14 / 1.07 | A lower p50 in six runs of seven, by about 30 µs. It would delay handoffs and clusters of five, which execute at the commit. Dropped |
| At least 70 µs between appends (the six shorter runs) | Mixed | Worse in five | Dropped |

The first row showed that the order port is what saturates in a burst, so it got a second thread for the gateways with odd
ids. Three alternating pairs, with 0.9 to 0.1 CPUs of steal:

| Threads | Mean of gateway's latency less append to verified, µs | p99, ms |
| --- | --- | --- |
| One | 208, 182, 148 | 4.67, 4.19, 2.27 |
| Two | 152, 127, 120 | 3.85, 2.86, 2.27 |

The p99 follows the steal and decides nothing. The 28 to 56 µs are on the hop that changed, so the thread stays. It costs
the leader one more CPU under load.

At 1,200,000/s on that machine the p99 was 17.9 ms, and 12 ms of it lay between append and verified while syncs stayed at
0.7 ms. The engine is now the limit, as predicted.

### Result

The next section has the figures. The reference, overload, archive and five-operator runs are of bb49b4a with the
second order-port thread; failover and crash of c73c2a5; upgrade of 976fe62; storm of 08a0295. The runs that it leaves out:

| Run | Conditions | Result |
| --- | --- | --- |
| `reference.toml` with 65 s of peak, 976fe62 | 24 s of steal | p99 1.65 ms. Aeron in the same hour: 4.21, 1.37 and 1.27 |
| `overload.toml`, c73c2a5 | 96 s of steal | p99 9.1, 27.6 and 113 ms; 43% refused at 2,000,000/s |
| `upgrade.toml`, c73c2a5 | Zen 5 development machine, 58 s of steal | Catch-up 1,190,000/s; gaps of 27, 33 and 53 ms in the three phases; p99 9.5, 11.6 and 10.8 ms; no refusal or disconnect |
| 1,200,000/s for a minute, c73c2a5 | The same machine, 7 s of steal, partly beside a build | p99 72 ms, half of it the generator's lag; 0.1% refused |
| `storm.toml`, c73c2a5 | The same machine, 15 s of steal, beside a build | Unbatched 7.4 ms; unaffected 1.8 s; resumed after 16.7 s |
| The engine alone, c73c2a5 | The same machine | 3.04, 1.94 and 2.43 million/s |

I had expected the newer processor to do better. Its medians were lower and its tails far higher, and I did not find out why.

### The fourth round's figures

The reference runs alternated with release 0.1.0 and with Aeron. Times are in ms.

| System | Seed | Steal | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Full feed, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| This version | 71 | 1 s | 0.52 | **0.95** | 1.3 | 3.3 | 1.2 | 5.2 |
| This version | 72 | 2 s | 0.53 | **1.03** | 1.4 | 7.2 | 1.3 | 5.0 |
| This version | 73 | 4 s | 0.61 | **1.31** | 2.6 | 8.7 | 2.9 | 5.3 |
| 0.1.0 | 71 | 37 s | 0.72 | 2.13 | 4.1 | 10.2 | 5.2 | 4.1 |
| 0.1.0 | 72 | 1 s | 0.67 | 1.55 | 2.3 | 11.4 | 3.9 | 3.9 |
| 0.1.0 | 73 | 1 s | 0.65 | 1.60 | 2.5 | 14.5 | 4.5 | 3.5 |
| Aeron | | | 0.80 | 1.37 | 4.2 | 8.6 | | |
| Aeron | | | 0.80 | 1.37 | 4.8 | 13.6 | | |
| Aeron | | | 0.81 | 1.34 | 1.9 | 4.0 | | |

Each version ran with its own load generator, and this one's draws messages ahead, so a part of the gain may be the
generator's: its own delay at p99 is 0.10 ms, against 0.17. A checkpoint stalls matching for 0.09 to 0.10 ms. The full feed
is slower than in 0.1.0, and missed its bound of 5 ms in two runs.

| Workload | Figure | Measured | Bound | Steal |
| --- | --- | --- | --- | --- |
| `overload.toml` | p99 at 600,000/s and at 1,000,000/s | **5.3 and 16 ms** | 4 and 10 ms | 1 s |
| | p99 at 2,000,000/s, of which 18% are refused | **481 ms**, nearly all in the generator | 100 ms | |
| `upgrade.toml` | Longest acknowledgment gap | 19 ms | 25 ms | 54 s |
| | Catch-up of the new cluster | **1,070,000/s** | 1,500,000/s | |
| | p99 during the catch-up | **9.6 ms** | 5 ms | |
| `storm.toml` | p99 with unbatched makers | **4.4 ms** | 3 ms | 66 s |
| | p99 of the other sessions while 80% reconnect | **655 ms** | 20 ms | |
| | Trading resumes after all operators lose power | **17.6 s** | 8 s | |

The runs of ce676c7 in docs/performance.md alternated with Aeron only, so they show neither a gain nor a loss against these. Aeron
was faster on that day, which moved the ratio from 0.75 to 0.88. `storm.toml` also ran on the development machine, with 128 s of steal and
beside other work: unbatched 50 ms, unaffected 934 ms, and trading resumed after 19 s, of which the replay took 9.
