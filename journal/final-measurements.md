# The final measurements

Each series had a fresh virtual machine with 32 AMD EPYC vCPUs and nothing else on it. Steal is from `/proc/stat`, summed over all CPUs. Times are in milliseconds unless stated.
[The earlier figures](performance-earlier-builds.md) are of other builds.

## The reference workload

The unchanged `reference.toml`, alternated in the order of the rows. Aeron Cluster ran for 20 s with fsync and bursts. Nothing was refused, and no check failed or was skipped.

| Build | Steal of the command / of the peak, s | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Gap | Feed p99 | Registration, s | Checkpoint stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cf74ca9e | 116 / 72 | 0.979 | 4.191 | 7.74 | 45.3 | 12.2 | 19.4 | 10.5 | 16.3 | 0.22 |
| 74bb24f6 | 17.7 / 10.1 | 0.827 | 2.287 | 3.95 | 10.3 | 5.4 | 7.7 | 6.69 | 16.6 | 0.11 |
| Aeron | 0.14 | 0.839 | 1.329 | 2.91 | 10.1 | | 8.9 | | | |
| cf74ca9e | 2.5 / 1.2 | 0.723 | 1.319 | 2.64 | 12.2 | 3.6 | 9.7 | 5.34 | 15.9 | 0.19 |
| 74bb24f6 | 0.8 / 0.3 | 0.771 | 1.255 | 2.24 | 8.6 | 3.2 | 4.2 | 4.45 | 15.6 | 0.15 |
| Aeron | 0.09 | 0.750 | 1.185 | 2.69 | 6.0 | | 5.5 | | | |
| cf74ca9e | 1.0 / 0.7 | 0.739 | 49.9 | 188 | 235 | 221 | 90.8 | 10.4 | 15.8 | 0.22 |
| 74bb24f6 | 0.8 / 0.3 | 0.667 | 1.151 | 2.29 | 10.7 | 4.1 | 7.3 | 4.35 | 16.0 | 0.22 |
| Aeron | 0.10 | 0.776 | 1.257 | 1.88 | 4.1 | | 3.1 | | | |

The new build's p99 over that of the next Aeron run is 1.72, 1.06 and 0.92; 0.9 is required. The seed is the file's, not a fresh one.

The median p99 went from 4.19 to 1.26 ms, but **that is not shown to be a gain**. The first pair differs in steal, the second by only 5%, and the third is decided by stalls of cf74ca9e.
Those came with almost no steal and were not traced. No change is known to remove them, and three runs without them do not show that they are gone. The CPU time for a message is the same in both builds: 51 µs in the operators and 48 to 49 in the gateways.

## Other workloads

These are the unchanged files on ecbd4d14, one run each, in this order. Later commits change only the code of `reject-input` and `remove-archive`. No promise was violated, and every request was answered.

| Workload and phase | Steal, s | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Gap | Refused | Feed p99 | Send lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `large`, steady | 4.8 | 0.84 | 4.29 | 8.3 | 29 | 22 | 21.6 | 0 | 23.9 | 0.15 |
| price-gap | 0.5 | 0.91 | 92.2 | 132 | 143 | 136 | 64.1 | 0 | 232 | 0.13 |
| `upgrade`, catch-up | 3.7 | 0.94 | 12.8 | 28 | 238 | 60 | 26.2 | 0 | 9.1 | 4.7 |
| handoff | 0.1 | 0.94 | 29.4 | 56 | 65 | 58 | 20.7 | 0 | 9.9 | 2.9 |
| green | 0.3 | 0.80 | 1.37 | 3.3 | 20 | 11 | 18.4 | 0 | 5.4 | 0.11 |
| `sites`, steady | 0.2 | 9.5 | 43.8 | 92 | 182 | 113 | 59.3 | 0 | 77 | 0.19 |
| site-loss | 0.4 | 9.3 | 49.4 | 528 | 5,046 | 922 | 134.4 | 0.004% | 19 | 10.3 |
| `failover`, kill | 0.5 | 0.96 | 8.45 | 77 | 128 | 113 | 87.8 | 0 | 7.0 | 0.53 |
| pause | 0.1 | 0.96 | 6.11 | 45 | 94 | 76 | 77.1 | 0 | 10.0 | 1.6 |
| isolate | 0.2 | 1.05 | 5.38 | 52 | 97 | 80 | 66.6 | 0 | 8.6 | 0.13 |
| `growth`, sustained | 180 | 36 | 885 | 1,188 | 1,335 | 1,245 | 147 | 7.8% | 4,784 | 34 |
| peak | 31 | 129 | 1,020 | 1,073 | 1,090 | 1,065 | 42 | 49% | 4,882 | 142 |
| fills | 63 | 40 | 281 | 457 | 610 | 469 | 65 | 26% | 5,472 | 20 |
| overload | 23 | 110 | 1,036 | 1,319 | 1,360 | 1,319 | 20 | 66% | 4,653 | 541 |
| after | 37 | 1.5 | 9.6 | 20 | 58 | 21 | 16 | 0 | 37 | 0.21 |

| Workload | Steal of the command, s | Registration, s | Checkpoint stall | Other figures |
| --- | --- | --- | --- | --- |
| `large` | 67 | 21.4 | 0.64 | 6.1 GB of state. One update breached 62,560 accounts, and 62,550 were liquidated, in 6.5 s |
| `upgrade` | 8.9 | 15.8 | 0.52 | The new cluster replayed 959,000/s and caught up in 23.8 s. No order was lost to the handoff |
| `sites` | 1.6 | 21.6 | 0.27 | Rejoin in 17.8 s. 646 `NOT_CONNECTED` and 53 `NOT_EXECUTED`; 890 unexpected disconnects |
| `failover` | 1.3 | 16.2 | 0.17 | Rejoin in 12.5 s. It met every bound |
| `growth` | 419 | 22.5 | 0.46 | 1,024,000/s acknowledged at the peak; 142,000 fills/s; 2.0% of the cancels and reduce-only orders refused in the overload |

**`growth` skipped a check.** Its feeds had 1,643 gaps, and every subscriber had one in most markets, so P2 was not compared with the feed there. The other four runs had no gap and skipped nothing.
The p99 of `sites` before its fault, with almost no steal, was not traced. `storm`, `crash`, `margin-limit` and `disk-stall` did not fit into the time.
