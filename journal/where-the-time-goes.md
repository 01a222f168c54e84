# Where the time of an order goes

The measurements are in the order in which they were made.

## Waiting for the gateway's sync: 9953d830 and 1239c349

`reference.toml` at full size, which is one machine with 32 EPYC vCPUs and one disk: 200,000 messages/s, 40,300 sessions, three operators and four gateways.
Commits 9953d830 and 1239c349 ran in turn, three times each. Between them, [results began to wait for the gateway's sync](bugs/r6-k01-release-before-gateway-sync.md) and
[for a logged hash](bugs/r6-k17-unchecked-replay-tail.md). The two were not timed apart. No run refused a request, broke a promise or skipped a check.

| Run | Steal, s | p50, ms | p99 | p99.9 | Maximum | Worst 1 s p99 | Feed p99 | Bare sync, p50 and p99 in µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9953d830 | 127 | 1.08 | 4.48 | 7.17 | 17.4 | 9.1 | 12.3 | 147, 307 |
| 1239c349 | 20 | 2.50 | 5.57 | 7.55 | 11.9 | 9.2 | 6.9 | 146, 261 |
| 9953d830 | 4.6 | 0.82 | 1.79 | 3.33 | 6.5 | 3.9 | 6.4 | 104, 179 |
| 1239c349 | 6.7 | 2.45 | 4.70 | 6.98 | 13.3 | 11.3 | 6.8 | 103, 191 |
| 9953d830 | 1.0 | 0.79 | 1.36 | 2.27 | 27.1 | 16.8 | 5.0 | 127, 244 |
| 1239c349 | 1.4 | 2.38 | 3.66 | 5.28 | 14.9 | 6.0 | 5.3 | 103, 177 |

**The median p99 rose from 1.79 to 4.70 ms, and the p50 from 0.82 to 2.45 ms.**

### The stages

This is the last pair of runs, which had the least steal. The stages are the servers' own histograms over 105 s of the peak. Those have two buckets for each power of two, so the
percentiles are interpolated, and can be off by a third. The first three rows count log writes or entries, and not requests. Times are in µs. The servers of one kind are within 3% of each other, except in execution.

| Stage | 9953d830: half, 90%, 99% | 1239c349: half, 90%, 99% | Its tail, from 90% to 99% | Share of the time busy, 1239c349 |
| --- | --- | --- | --- | --- |
| One synced write of an operator's log | 298, 388, 518 | 591, 784, 1,030 | 246 | Each log writer waits for the disk 98 to 99% |
| The leader's engine executes an entry | 3, 11, 32 | 5, 15, 42 | 27 | Engines compute 17 to 22% |
| Append to verified, at the leader | 634, 783, 1,037 | 1,211, 1,709, 2,085 | 376 | Consensus threads have work 69 to 71% on followers, 99% on the leader |
| Verified to release, as the difference of the medians | about 70 | about 1,100 | | Waits for the gateway's sync |
| Receipt to last result, at a gateway | 708, 978, 1,398 | 2,314, 3,034, 3,979 | 945 | Shards have work 41 to 49%, the busiest 66% |
| Schedule to result, at the client | 791; 1,359 at 99% | 2,383; 3,663 at 99% | The last took 14,910 | The load generator lags 120 at 99% |
| **The limit** | 151; 280 at 99% | 230; 388 at 99% | | |

**The limit** is one bare synced write for each sync that the rule puts in series, plus two loopback round trips of 12 µs (17 or 18 at 99%). That is one write before, and two now: an operator's and a gateway's.
Each run measured those just before its start, as 3,000 direct, synced writes of 4 KiB and 3,000 echoes. The present build takes 10 times its limit at the median, and 9 times at 99%.

Of the 32 CPUs, 12.4 ran user code, 14.7 the kernel and 2.6 interrupts, and 2.0 were idle. Polling is part of those, so they do not separate sending from waiting. The disk had a request in flight 99% of the time.

**Why the slow ones are slow.** Requests mostly wait for the one disk. With the gateways' syncs beside the three logs, a log write takes twice as long as before, and six times as long as a bare one.
Each stage then takes about two such writes, which fits a wait for the write in progress and one for its own. No operator or gateway is slower than its peers, and the seconds of a checkpoint have the same p99 (3.76 ms).
This run did not trace single requests; [an earlier trace](latency-tail.md#where-the-time-goes) gave the disk 81% of the slowest 1%.

**What stands in the way** is seven synced writers on one disk queue. Separate disks, and loads beyond the reference, were not measured.

## 2dc7f208 on separate machines

These runs chose what to speed up next. Three operators, eight gateways and an archive each had an 8-core virtual machine, about 2 ms apart, and some lost up to three cores to steal.
The state and the mix were those of `growth.toml`. Each figure comes from a single run. The limit is a TCP echo along the same three round trips, measured under the load, plus one synced write. Times are in ms.

| Offered/s | Acknowledged/s | p50; p99 | The limit: p50; p99 | Append to verified, mean | The leader's engine; consensus; log writer, busy |
| --- | --- | --- | --- | --- | --- |
| 200,000 | All | 13; 57 | 9; 21 | 4.5 | 28%; 28%; 88% |
| 1,000,000 | 99.99% | 27; 112 | 15; 58 | 10 | 76%; 48%; 86% |
| 2,000,000 | 1,522,000 | 190; 1,810 | 57; 905 | 93 | 98%; 67%; 62% |

The network took most of the time up to 1,000,000/s, and the engine's thread, at 0.62 µs a message, set the ceiling above it. Three kinds of traffic did much worse:

- **Overload.** At 3,000,000/s the acknowledged rate sank from 1,656,000 to 1,237,000/s within ten seconds, while logins grew from 20 to 4,200/s.
- **A price gap.** Liquidating 25,000 accounts at 1,000,000/s took 3.8 s, and 2.3 million messages were refused.
- **Cross-margin traders near their limit.** A message cost the engine 1.3 to 4.5 µs, and refusals started at 600,000/s. Clients then kept logging in, 7,000 to 15,000 times a second, even after the load had dropped.
  On one machine with 457 s of steal, `leveraged.toml` got 274,000 to 581,000 acknowledgments a second for 800,000 offered, and its liquidations took 51 s.

## The reference workload: 2dc7f208 and 72e83493

The unchanged `reference.toml` ran with the default settings on a separate idle 32-core virtual machine with one disk. Its peak lasts 120 s and has two checkpoints.
The commits alternated in the order of the rows. No run refused a request, broke a promise or skipped a check. Times are in ms.

| Run | Steal in the peak; in all, s | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Feed p99 | Bare sync, p50 and p99 in µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2dc7f208 | 279; 454 | 4.80 | 21.1 | 42.0 | 123 | 66.6 | 39.2 | 114, 267 |
| 72e83493 | 233; 369 | 3.66 | 18.7 | 40.7 | 255 | 169 | 47.6 | 143, 268 |
| 2dc7f208 | 10; 77 | 2.48 | 5.57 | 8.96 | 31.4 | 21.1 | 7.4 | 177, 294 |
| 72e83493 | 14; 25 | 1.91 | 4.61 | 6.53 | 17.5 | 8.1 | 8.1 | 149, 256 |
| 2dc7f208 | 17; 25 | 2.38 | 5.54 | 7.65 | 13.1 | 8.4 | 6.8 | 109, 184 |
| 72e83493 | 0.3; 0.5 | 1.43 | 2.51 | 3.12 | 7.5 | 3.6 | 4.6 | 114, 181 |

**The median p99 fell from 5.57 to 4.61 ms, and the p50 from 2.48 to 1.91 ms.** The host became quieter throughout, which favors the later run of each pair, and 2dc7f208 had no run without steal.
The second pair is the fair one. The feed's p99 did not improve: it was higher in two pairs. The runs do not separate the changes.

At 2% of the size, with 4 s of warm-up and a 6 s peak, the p99 **rose** in all three pairs, from 5.7 to 6.7 ms on 2dc7f208 to 7.4 to 7.7 ms on 97f1a290, while the p50 fell from 2.35 to 2.26 ms. The cause was not traced; the JVMs were still cold.

### The stages

The stages are differences of the servers' histograms over the peak, interpolated within buckets. 2dc7f208 has two buckets for each power of two, so its percentiles can be off by a third; 72e83493 has 16.
The first three rows count log writes or entries, and not requests. Times are in µs: half, 90%, 99%. The last two columns are of the quiet third run.

| Stage | 2dc7f208, second run | 72e83493, second run | 72e83493, third run | Its tail, 90% to 99% | Share of the time busy |
| --- | --- | --- | --- | --- | --- |
| One synced write of an operator's log | 603, 829, 1,382 | 446, 649, 1,168 | 349, 508, 692 | 184 | Each log writer waits for the disk 99% |
| An engine executes an entry | 6, 20, 49 | 6, 19, 47 | 4, 12, 29 | 17 | Engines compute 12 to 17% |
| Append to verified, at the leader | 1,237, 1,829, 3,039 | 927, 1,399, 2,590 | 729, 1,079, 1,454 | 375 | Consensus threads have work 66 to 69% on followers, 99% on the leader |
| The rest, as the difference of the medians | about 1,180 | about 870 | about 630 | | Mostly the wait for the gateway's sync, which was not timed alone |
| Receipt to last result, at a gateway | 2,416, 3,136, 5,764 | 1,796, 2,573, 4,414 | 1,362, 1,940, 2,434 | 494 | Shards have work 33 to 52%, the busiest 65% |
| Schedule to result, at the client: half, 99% | 2,479, 5,567 | 1,911, 4,607 | 1,431, 2,511 | The last took 7,455 | The load generator lags 94 at 99% |
| **The limit:** half, 99% | 416, 714 | 334, 560 | 266, 412 | | |

**The limit** is two bare synced writes, an operator's and a gateway's, plus two loopback round trips. Each run first timed 2,000 direct, synced writes of 4 KiB and 2,000 echoes.
The quiet run takes 5.4 times its limit at the median and 6.1 times at 99%, against 10 and 9 times for 1239c349 above.

In that run 11.8 of the 32 CPUs ran user code, 15.2 the kernel and 2.6 interrupts, and 2.1 were idle. Polling is included, so these do not separate sending from waiting.
The disk had a request in flight 99% of the time. It completed 38,700 writes a second, and in the second pair 30,800 against 23,200 for 2dc7f208.

**Why the slow ones are slow.** A log write takes three times as long as a bare one, and each of the two synced stages lasts about two writes. The three log writers are equally busy, and the seconds of a checkpoint are no slower (p99 2.43 against 2.54 ms).
Between runs the tail follows steal: 0.3, 14 and 233 s of it in the peak gave a p99 of 2.5, 4.6 and 18.7 ms. Single requests were not traced, including the first run's 255 ms, which was outside a checkpoint.

**What stands in the way** is still two syncs in series on one saturated disk queue, and a host that takes CPUs from polling threads.

## Leveraged traders: 2dc7f208 and 72e83493

`leveraged.toml` ran with `--scale 0.4` and the default settings on a separate idle 32-core virtual machine: 15,700 sessions, 103,700 accounts and 320,000 messages/s, rising from 480,000 to 800,000/s in the overload.
It was also shortened to 65 s, with phases of 15, 7, 8, 17, 8, 5 and 5 s. The price paths were compressed to match, with the gap at 32 s and the funding at 24 and 33 s. The gap breaches about 39,000 accounts.
**The full size was not measured on 72e83493,** so these figures do not compare with the full-size run above. The commits alternated in the order of the rows. No run broke a promise or skipped a check.

Each phase's cell gives thousands acknowledged a second; the p99 in ms; the refused share, if any. Steal is that of the first four of these phases, and then of the whole command.

| Run | Steal, s | Margin, 320 offered | Funding, 320 | Gap, 320 | Overload, 640 | Recovery, 40 | Calm, 40 | Liquidation, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2dc7f208 | 220; 319 | 320; 16 | 320; 285 | 219; 1,589; 32% | 332; 1,614; 48% | 36; 549; 8.3% | 40; 78 | 22.7 |
| 72e83493 | 66; 257 | 320; 4.4 | 317; 89; 0.8% | 251; 1,671; 21% | 640; 93 | 40; 9.1 | 40; 2.3 | 7.2 |
| 2dc7f208 | 174; 694 | 317; 377; 0.7% | 320; 485 | 240; 1,982; 25% | 437; 299; 32% | 40; 58; 0.09% | 40; 4.7 | 18.7 |
| 72e83493 | 25; 42 | 320; 16 | 318; 70; 0.5% | 288; 291; 9.8% | 630; 104; 1.6% | 40; 4.1 | 40; 2.4 | 5.1 |
| 2dc7f208 | 5; 7.9 | 320; 13 | 320; 204 | 267; 717; 17% | 608; 502; 5.1% | 40; 391; 0.1% | 40; 3.8 | 15.8 |
| 72e83493 | 0; 0.3 | 320; 3.0 | 320; 78 | 316; 159; 1.0% | 640; 62 | 40; 2.0 | 40; 1.9 | 3.2 |

2dc7f208 had more steal in every pair, so the last pair is the fair one. There **liquidation is five times as fast, and the gap's p99 falls from 717 to 159 ms.** The bounds of 2 s and 25 ms are still missed, as is the 10 ms of the funding phase.

- **Worse:** 72e83493 refused 0.5 and 0.8% of the funding phase in its two runs with steal, where 2dc7f208 refused nothing and answered later. In its first run the gap's p99 was no better, and 8% of that phase's cancels and reduce-only orders were refused.
- **Logins** stayed at 78 to 84 a second in every phase on 72e83493, which is the workload's churn of 80. 2dc7f208 does not report them.
- **The overload phase hardly overloads 72e83493 at this scale.** The load generator's own lag was 41 to 63 ms at p99 there, which is over half of the latency.

| The last pair | Margin | Funding | Gap | Overload |
| --- | --- | --- | --- | --- |
| The leader's engine computes at least: 2dc7f208; 72e83493 | 60%; 25% | 62%; 32% | 53%; 39% | 48%; 51% |
| The same in the two other runs of 72e83493 | 37%, 45% | 48%, 49% | 56%, 59% | 67%, 62% |
| Entries between append and verification at the leader, mean: 2dc7f208; 72e83493 | 30; 13 | 33; 16 | 63; 17 | 67; 18 |

The engine's shares are sums of `entry_execution_ns`, and only lower bounds: under a backlog the engine executes a run of batches, and records one batch's mean time for all of them. That hides the most on 2dc7f208 from the gap on.
The thread polls, so its CPU time is no substitute. Of the 32 CPUs, 2 to 4 were idle in these runs.

**The limit** of a request is still two bare syncs and two round trips, 0.27 ms in the last run and 0.51 ms at 99%. The p99 is 6 times that in the margin phase, 150 times with funding and 310 times in the gap.
Those two phases differ from the first by the engine's work for the settlement and the liquidations, so requests probably wait for that thread. It was not profiled here.
