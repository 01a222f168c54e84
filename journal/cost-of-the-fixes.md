# What the fixes since 4cf8e2c cost

Each bug's file names its own cost. These runs measure them together, on an idle machine with 32 cores that holds all servers and clients on one disk. The two commits alternated.
[Performance](../docs/performance.md#the-reference-workload) has the runs with three operators.

```sh
lucerna bench bench/workloads/reference.toml --set cluster.operators=5 --set phase.warm-up.duration_s=20 --set phase.peak.duration_s=75
```

| Five operators, 200,000 messages a second, in ms | 4cf8e2c | 1aaa2bfd |
| --- | --- | --- |
| Acknowledgment p50 | 1.77, 1.00, 0.97 | 1.89, 2.02, 2.06 |
| Acknowledgment p99 | 6.2, 1.8, 75 | 4.1, 4.0, 4.1 |
| Order-level feed p99 | 15, 6.1, 7.2 | 50, 13, 84 |

No run had a refusal or a violation, and every run missed some of the workload's bounds. In the first run of each commit the CPUs waited for their host, for 95 s and 29 s. The 75 ms were not traced.
The median doubled, which fits the gateways' [sync before each release](bugs/kb02-old-disk-trusted-after-timeout.md); that fix was not measured alone.

| `upgrade.toml` at full size, in ms | 4cf8e2c | b87649c0 |
| --- | --- | --- |
| Longest acknowledgment gap in the handoff | 12.9, 13.6, 10.1 | 19.4, 13.9, 19.6 |
| p99 during the catch-up | 11.3, 7.1, 6.1 | 11.1, 9.7, 8.5 |
| p99 on the new cluster | 2.6, 1.2, 1.1 | 3.2, 2.8, 3.4 |

No run had a refusal or a violation, and every run missed some bounds. In the first run of 4cf8e2c the CPUs waited 170 s for their host.

| `failover.toml` at full size: the median of three runs, in ms | 4cf8e2c | 3c9664cf |
| --- | --- | --- |
| Gap after a kill, with its range | 68.6 (63.4 to 97.0) | 77.9 (75.3 to 78.5) |
| Gap after a pause | 75.3 (69.5 to 89.3) | 67.7 (66.8 to 68.8) |
| Gap after an isolation | 64.9 (60.6 to 75.9) | 76.8 (69.3 to 83.1) |
| p99 in those three phases | 6.0, 10.8, 3.3 | 7.9, 9.6, 9.2 |

No run had a refusal, a violation or a missed bound. In the first run of 4cf8e2c the CPUs waited 74 s for their host.

## Since 9953d830

The commits alternated on an otherwise idle machine. No run had a refusal, a violation or a skipped check. The runs do not separate the fixes; [an earlier trace](where-the-time-goes.md) does in part.

| `reference.toml`, in ms | 9953d830 | 16302015 |
| --- | --- | --- |
| Steal, s | 9.3, 1.4, 1.5 | 15.6, 0.7, 1.0 |
| p50 | 0.81, 0.76, 0.76 | 2.45, 2.13, 1.92 |
| p99 | 1.66, 1.31, 1.37 | 6.66, 3.36, 3.30 |
| p99.9 | 2.91, 3.10, 2.77 | 11.97, 4.51, 4.26 |
| Maximum | 8.7, 27.8, 9.0 | 98.8, 14.5, 10.3 |

| `failover.toml`, shortened to 125 s: the gap in ms | 9953d830 | 16302015 |
| --- | --- | --- |
| After a kill | 97, 79, 64 | 71, 73, 82 |
| After a pause | 81, 70, 71 | 97, 67, 91 |
| After an isolation | 106, 107, 112 | 109, 112, 109 |

The shortened file had phases of 68, 14 and 13 s, the pause at 100 s and the isolation at 114 s.
