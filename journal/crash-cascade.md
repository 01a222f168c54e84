# The time of a liquidation cascade

## The problem

On `leveraged.toml`, one price update breaches about 100,000 accounts with 1.4 million positions. On a cluster their liquidation took 51 and 71 s. A model's study of the engine alone found two causes.
The scan cost 13 to 17 s: 27% in the tree of drift offsets, 25% in loops over all positions at each fill, and 12% in the deleveraging heap. And each batch carried one slice of a fixed size, so the cascade was slowest when batches were largest.

The limit is about 20 cache lines for each fill, or 0.4 s.

## Changes that keep every output

A driver builds that population in the engine alone, applies the gap and a funding rate, and runs empty batches until no work is pending. The builds alternate in one JVM. The figures are thread CPU seconds for three seeds, on four shared cores under heavy load.
Output checksums were equal within each rules version.

| Build | Seconds | Ratio |
| --- | --- | --- |
| 2dc7f208 | 12.9, 12.3, 12.2 | |
| Drift offsets by position index | 10.0, 8.8, 8.8 | 0.77, 0.71, 0.72 |
| That, position rows and array queues | 7.1, 6.7, 6.9 | 0.55, 0.55, 0.56 |
| Rules 7, with rows and the binomial heap | 8.3, 7.9, 8.1 | |
| Rules 7, with rows and array queues | 6.9, 6.7, 6.4 | 0.83, 0.85, 0.80 of the row above |

The study's prototype reached 0.41, with a cached sum of an account's drift values that was not built.

**Drift offsets.** The position record has no free bytes, and an offset must outlast its closed position. So the offsets are a second table with the positions' indexes, and the sweeper keeps a position that has one.
A record of an earlier hold is overwritten, and never freed. That costs up to 32 bytes for each position after the first crash. A hash index was rejected: it adds a miss, and must free old entries.

**Queues.** The prototype's heap in a Java array gained only 0.94 to 0.99, and could exhaust the Java heap. After the rows, pops took 17% of the scan, and the misses on the counterparty as much again.
The queue is now a 4-ary heap in off-heap pages. It holds the position's index, and each pop prefetches the next counterparties. The two parts were not measured apart.

## Funding

The scan used to settle an account's funding before it reached the next account. Now a sweep with its own cursor does that, from what the scan leaves of a slice, but at least 64.
The last liquidation comes 0.13 to 0.16 s before the end of the work, about 2%: the liquidated positions settle at their fills anyway. The cost is that the sweep is slower during a crash.

Lazy funding, which settles only at a fill, took 0.40 against 0.45 of the scan in the study. It was rejected, because a payment would not appear in streams and statements at its time.

## The size of a slice

| Option | Result |
| --- | --- |
| A fixed 2,048 | Four slices in flight leave the engine idle behind a slow sync. A crash also begins with up to 64 of them queued |
| A share of the input bytes, without a logged value | Needs no input, but cannot use idle time |
| A credit of time, from the measured cost of a unit | In the study's simulated leader, a share of 20% halved the p99 at 300,000 messages/s, and 50% took a third of the time at 1 million. It needs the scan's time apart from the orders', and the engine has no clock |
| **A logged budget that follows the engine's utilization** | Chosen. It rises below 85% and falls above 95%. It is at least a sixth of the input bytes, and small batches in a full window share it |

The first version limited only the budget. On starved cores the engine seemed idle, so it got the largest slices. Now the budget also falls after a batch of over 2 ms.

## On a cluster

`leveraged.toml` at `--scale 0.25`, cut to 11 s of warm-up and 18 s at 300,000 messages/s, with the gap and a funding rate at 14 s. That breaches 24,600 accounts. All processes ran on one otherwise idle 32-core machine, and the builds alternated.
No run broke a promise or had a gap in a full feed.

| | 2dc7f208 | ed6096ff |
| --- | --- | --- |
| All liquidated, s | 7.4, 9.5, 7.5 | 3.5, 3.3, 2.9 |
| Refused requests, thousands | 39, 277, 114 | 325, 317, 206 |
| The worst second's p99, ms | 422, 565, 391 | 598, 541, 426 |
| The p50 of the third second, ms | 10, 25, 8 | 37, 33, 12 |
| The vCPUs' wait for the host, s | 8, 14, 3 | 20, 25, 4 |

**The cascade is shorter, but more is refused, and the worst second is no better.** The goal of 3 s for 80,000 accounts, with a p99 of 25 ms and no refusal, is far off.
The later build also has position rows and the gateways' admission credit, which refuses instead of queueing, so this does not isolate the slices' share. A lower share would trade refusals for a longer cascade, and was not measured.

In both builds the first second has a p50 of 230 to 490 ms. Its cause was not traced. Code that the JIT compiler has not seen during a hold, and first page faults, are the suspects; it is the next thing to profile.

## Where the time goes

The last profile was taken before the array queues. Of the scan, 43% was deleveraging, 21% fills in the book, 15% prefetching, and 6% the funding sweep. Within those, claims took 14% and drift offsets 7%.
A fill now costs 4.6 µs on these cores, with 550 bytes of output. The cascade is still 1.4 million fills, so 3 s needs fewer of them: in the study, a backstop account that takes over whole accounts took 0.13 of the time.
