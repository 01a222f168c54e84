# The engine's time on a cluster's log

## Problem

The engine alone executed 2.45 million commands a second, but a cluster on one machine accepted 1.2 to 1.4 million. The fills phase of `growth.toml` had refused
24% in one run. The goal was 0.85 of b9a7f895's time on one thread, against 1.08 measured.

**That goal is missed.** No change made the ordinary path faster. Only the path for markets that are not live became faster.

## Method

A cluster of cf74ca9e ran `growth.toml` with shortened phases on an overloaded machine. Its log has a snapshot and then 10.7 million messages on 16 million orders, in entries of 7 to 45 KB.
The first part has 0.03 fills a message, and the second 0.13 to 0.16. The oracle fell behind in the second, so some of it has stale markets. A second recording, at a lower rate, stalled in its preload.

Each variant ran in its own JVM with an operator's flags and warm-up. They took turns of 1 or 2 MiB, and all gave equal output checksums. The figures are ratios of thread CPU time,
on an Intel Xeon (family 6, model 207) with a load average of 100 to 220 on 32 vCPUs. **Two copies of one build differed by up to 3.5%.** A row with one figure is one pair, not three.

## Where the time goes

A message of the first part took 650 to 860 ns. The prefetch stages are 26%, and outputs about 12%. No method has more than 3.6% by itself. Hashing is not on this thread.

| Variant | Ratio | Kept |
| --- | --- | --- |
| Uncommon traps on | 0.92, 0.93 | No; a failover would deoptimize the order path |
| The same without the warm-up | 0.90 | No |
| The parallel collector | 0.90 | No; it pauses |
| No warm-up of windows | 0.99 | Yes, by the default of one thread |
| `-XX:-ClipInlining` | 0.99 | No |
| `-XX:-OmitStackTraceInFastThrow` | 0.97, beside an unchanged copy at 0.97 | No |
| Both, with higher inlining limits | 1.00, 1.00 | No |
| Prefetch with loads instead of stores | 1.06; 1.16 and 1.21 when switched within one JVM | No |
| Prefetch windows of 64, 32 and 16 commands, within one JVM | 0.98 to 1.01, 1.02 to 1.03, 1.02 to 1.04 | No |
| Books in an array by side, the extensions' address in a field, and a prefetch for every new order, together | 0.99, 0.99, 1.00, 1.00 | No |
| Read positions by rank while a market is not live, on the second part | 0.82, 0.81 (1,149 and 1,138 ns before) | Yes |

With stale markets, 26% of the second part went into sums over an account's positions. Each step searched the account's list again, and each sum first walked the tree of stale markets.
Such a check still costs O(positions). It applies after each outage and whenever the oracle is late, so it slows a cluster that is already overloaded. With the index timeout disabled the same part took 779 ns, in another run.

Wrong guesses:

- A C loop on this processor prefetched a cold line in 18 ns with a load and in 31 ns with a store, so I expected loads to win. The stores probably overlap the work that follows them, which that loop lacked.
- I expected the grown methods to exceed the inlining limits. Accessors that remained calls are about 2.5% of the profile.
- The new features already cost an order that does not use them only a flag test each.

The same engine took 430 ns a message in a replay of another log on idle cores, and 476 ns in a leader with a machine of its own. With three operators, the gateways and the generator on 32 vCPUs, about 20 threads poll,
and the cluster accepts one message in 830 ns. I suspect shared cores and caches. The guest shows neither its topology nor hardware counters, so that is unchecked.

## The fills phase

`growth.toml` with phases of 14 s (4 s for the peak), alternated on an otherwise idle AMD EPYC with 32 vCPUs. No promise was broken.

| Figure | 02c7b2fe | cf74ca9e with these changes |
| --- | --- | --- |
| Steal in the fills phase, s | 2.3, 0.3, 0.1 | 0.1, 0.3, 0.1 |
| Refused there | 5.8, 3.6, 9.0% | 5.3, 11.6, 6.2% |
| Accepted of 2 million a second | 1.24, 1.21, 1.30 million | 1.18, 1.17, 1.24 million |
| Median second's p99 at a million a second, ms | 35, 21, 19 | 24, 29, 23 |

The 24% did not recur. The capacity fell by 3 to 5% in each pair, and the fills phase needs more than either build has, so **it still refuses requests**. Commit 363872a9 lets a queue of 50 ms stand before
anything is refused. That can raise the p99 near the capacity; it was not timed by itself.

## Windows

Forced on 4 threads and 4 CPUs, windows took 1.78 of the serial time for the first million messages of the first part, and 1.15 for the next two million. About half of the workers' time was waiting.
So they are [off by default](restarts.md).

| Condition or cost | Outcome |
| --- | --- |
| The grace period after an outage | Lifted once every mark is current. It then affects only price reports and the scan, and an account that it spares keeps a hold active. A window ends where the period begins or ends |
| A market that is not live | Not lifted. Fill checks then read an account's other positions, which a delta record hides, and an account can be under its margin without a scan |
| Pending risk work | Not lifted. Each batch then runs a slice of the scan, which reads and changes accounts between its commands and the next batch's |
| The governor's initial credit of 400 ms | Removed. Windows earn all credit from 1/64 of the serial time, so they lose at most that and one window. The cost is that a cold JVM starts them later |

On `hot-market` with 4 threads on 4 CPUs, runs of 3 s took 1.05, 0.94 and 1.26 of the adjacent serial run's time, and 1.29, 0.98 and 1.19 before. Each now tried one window, and its slowest list took 78 to 112 ms
against 42 to 52 on one thread. The rest of the difference is within the noise, so these runs neither show nor refute "no slower". The gains on synthetic mixes in [parallel windows](parallel-windows.md) were not measured again; short runs will show less.

## Against b9a7f895

`benchmark engine` on the reference mix, with ZGC, 4 million orders and batches of 20, ran in both builds at once on three seeds. The ratios of the median times were 0.98, 1.01 and 1.09, and 1.07 over all nine runs.
No cluster's log was compared with that release.

## Tests

| Check | Result |
| --- | --- |
| The differential, outage and window tests; 200 simulator seeds from 70001 | Passed |
| Dense histories across an outage and the end of its grace period (new), 12 seeds | Equal to serial execution, with windows during the period |
| jcstress in its quick and default modes, on 4 busy CPUs | 32 and 76 configurations passed |
| The 10 races of `testing/races/plant`, each compiled over the built classes | All found: nine by seed 5, and the missing lock at seed 40. The unchanged code passed 48 seeds |
| `benchmark determinism` on 1, 3 and 8 threads, and at first 2 | Equal through 20 million fills for each of seeds 7 and 8. **The billion was not run:** at a load average above 200 the first 20 million took over 11 minutes |
