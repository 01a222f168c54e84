# Latency in the second of a crash

## Problem

In `workloads/crash.toml` the phase's p99 was within 10 ms, but that of the crash's own second was 35 to 47 ms. The workload now
bounds `worst_second_p99_ms`, so that this is a missed bound.

## Method

A patched build wrote a time line to mapped files: each entry's execution time and output bytes, its time until verification,
slow syncs, long duty cycles of every agent, and each late send and acknowledgment. The runs had 16 million orders, 29 cores and
the crash at 20 s. It liquidates 25,600 accounts, which emits about 100 MB of events in 0.6 s.

| Run | Change | Gateway shards, load threads | Steal | p99 of the crash's second | Of the calm seconds | `liquidation_s` | Full feed p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | None | 4, 4 | 1,003 s | 147 ms | 12 to 983 ms | 0.86 | 233 ms |
| 2 | The [shorter order path](engine-speed.md#fourth-round-the-compiled-code); no deoptimization of load threads | 8, 4 | 46 s | 43 ms | 13 to 43 ms | 0.81 | 311 ms |
| 3 | Slices are counted from the price report on | 6, 6 | 7 s | 14.7 ms | 3 to 5 ms | 0.58 | 68 ms |
| 4 | A shard writes half of a long queue of answers; the feed thread sends after a bounded number of bytes | 6, 6 | 12 s | 13.1 ms | 3 to 10 ms | 0.58 | 160 ms |
| 5 | 64 KiB of a feed link in a poll; 4 outstanding slices if their outputs are large (measured together) | 6, 6 | 0 s | **7.7 ms** | 2 to 4 ms | 0.66 | 14 ms |

Each row is one run, and the steal differs, so the time lines are better evidence for a cause than the totals. In runs 1 and 2,
`perf` and a sampler of thread times also ran on the polling threads' CPUs.

The unmodified workload on an unpatched build with the changes of run 5 then gave 8.1 ms for the crash's second, 1.1 to 1.7 ms for
calm ones, 4.6 ms for the second of the funding payment, and a `liquidation_s` of 0.45.

## Causes

1. **Slices behind the price report.** The leader allowed 6 outstanding entries while work was pending, and 64 otherwise. It learned
   of the work only after executing the report. In run 2, 35 entries of a few messages had followed it by then, each with a slice
   of 0.2 to 2.7 ms, and verification took 22.7 ms. With `SliceCounter` the same 40 ms had at most 6.3 ms.
2. **The shard that carries all fills for the web API.** In run 3 verification took 2 ms while acknowledgments took up to 25 ms.
   One shard of each gateway spent 310 to 370 of 600 ms in duty cycles of about 1.5 ms, against 50 to 120 ms on the other. Each such
   cycle read up to 256 KiB of events and wrote to only 8 clients.
3. **Six slices in front of every request.** A slice of liquidations takes 0.4 to 0.9 ms, so four still fill the slowest engine.
   Slices of an ordinary scan take 32 µs and are limited by the round trip, so they keep the limit of 6.
4. **The load generator.** Four load threads were saturated with or without the crash (send lag up to 14 ms). In run 1 the crash also
   deoptimized every one of them, in a branch for far prices and in the decoding of a fill's kind.

Not built: a slice budget that depends on the log time since the previous batch. It would cover every cause of sudden work, a
scheduled funding payment too, but changes the rules. The leader's hint sees only a frame's first command; a miss costs latency
and nothing else.

Wrong guess: I expected the engine's speed to decide. It was 57 to 100% busy in the passing run too; what mattered was how much of its
work stood in front of a request.

## On an idle machine, with the default topology

Three alternating pairs, 725b254 against db708d8, which adds the changes of run 4. The worst second's p99 was 5.2, 8.6 and
20 ms against 4.9, 6.3 and 9.8; in each series the order is that of the steal (6 to 11 s, and up to 247 s). The 20 ms run
also reported only 17,368 liquidated accounts and a `liquidation_s` of 42, with the feeds 850 ms behind. The monitor had
probably missed events; that was not traced.

## The million cancels

Their second had a p99 of 36 ms and a gap of 20 ms. The load threads forgot a million orders in the callbacks of 40 results.
They now detach the lists at once, and record the closures one list in a duty cycle. That second then had 11.6 ms in a
run with 0.6 CPU of steal, and 9.2 ms in one without; the gap was 6 ms in both.

## Five operators, and claims after a checkpoint

One run each on an otherwise idle machine with a noisy host.

| Run | Steal | Result |
| --- | --- | --- |
| The crash at 600,000/s, with five operators, 40,000 depth subscribers and 4 million orders, then down to 100,000/s | 10 s | No election, refusal or disconnect. p99 27 ms, feed p99 532 ms, `liquidation_s` 1.46 |
| A checkpoint at 200,000/s on three operators, in a run that paid 4,654 withdrawals | 59 s | One-second p99 of 3.3 to 10.2 ms in the five seconds from its registration to the run's end, against 3.5 to 12.8 ms in the eight before |
| The crash at 200,000/s with 16 million orders | 11 s | p99 of 24 ms in the crash's second and 1.5 to 9.1 ms in the others. The longest gap was 18 ms |

That gap was not traced. On a loaded machine, a build that logged the CPU time of long duty cycles found slices of 0.4 to
0.8 ms on average, and no long duty cycle of a consensus thread or a shard.
