# The cost of the risk features

The reference workload may be at most 10% slower with funding, stops, risk scans and timers. One earlier pair of cluster runs
could not show that: separate runs on this machine differ by more. So both methods alternate inside one run.

## Engine time

`lucerna benchmark risk-features`, with ZGC, on 16 million orders. "Off" has constant prices and nothing else. "On" has a scan
every second, 100,000 stops, 333 renewals of dead-man switches a second, and one funding payment in its 30 s, which is 120 times
the hourly rate. No account is liquidated in either.

| Repeat | Off | On | p99 of a batch of 20, off and on |
| --- | --- | --- | --- |
| 1 | 364 ns a command | 406 ns | 18 and 39 µs |
| 2 | 419 ns | 475 ns | 21 and 45 µs |
| 3, often preempted | 1,067 ns | 1,210 ns | 39 and 60 µs |

That is 11.5, 13.4 and 13.4% more time, on cores shared with other jobs. **By engine time the 10% is missed.** The median batch
takes 0 to 5% more, so the cost is in the slices. Scans and funding were not measured apart. Not tried: a tight loop that skips
accounts with safe bounds. The scan now visits each account twice, once to prefetch.

## Latency

One run of the reference workload with `positions.stop_share=0.3`, `population.cancel_on_disconnect_share=1.0`,
`oracle.noise_bps=0` and no checkpoint. After the warm-up came 18 phases of 4 s. In every other one the oracle's path moves by 3 bps
each second, so that each report starts a scan; in the others it is flat and no scan runs. Stops, timers and rate limits are present
in both, so this compares the scan and the moving prices only. The run had 16 s of steal.

| Figure, in ms | Off | On | Median ratio of the pairs |
| --- | --- | --- | --- |
| p50, median of the phases | 0.667 | 0.671 | 1.006 |
| p99 of each phase | 4.7, 4.4, 4.9, 4.2, 4.6, 6.4, 6.9, 6.4, 4.4 | 3.8, 2.7, 4.7, 4.5, 6.3, 7.1, 7.3, 6.3, 3.9 | 0.985 |
| p99.9, median of the phases | 9.2 | 8.3 | 1.069 |

A last phase with a funding payment had a p99 of 4.6 ms. The p99 of this run is far above that of an idle machine, where the scan
could matter more: in a trace of another run, scans were pending 3.6% of the time, and verification then took 0.82 ms at the median
against 0.52 ms.
