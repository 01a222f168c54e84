# Where the time of an order goes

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

## The stages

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
