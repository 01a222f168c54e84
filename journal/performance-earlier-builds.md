# Performance of the builds up to cf74ca9e

This was the manual's page until [the final measurements](final-measurements.md) replaced it. It mixes several builds, and the bounds are those of their time.

The main figure is the p99 of the acknowledgment latency that clients see on the reference workload: 200,000 messages/s,
open loop, with synced logs, TLS, margin checks, feeds, reads and two checkpoints. **Its median over three runs on a contended host is 3.0 ms,
which misses the requirement of 1.1 ms.**

## Hardware and method

One virtual machine with 32 AMD EPYC cores (Zen 3), 128 GiB and one virtio disk runs all operators, gateways, the registry
and the clients. Three logs and three snapshots therefore share one disk queue. There are 40,300 sessions and 16 million
resting orders, and no archive unless stated. [Benchmarking](../docs/benchmarking.md) describes the tool.

The host has other tenants. The tail follows *steal*, the time that the machine's processors waited for the host, so each
run states it, summed over all processors. No run on this page violated a promise.

## The reference workload

```sh
bin/lucerna bench bench/workloads/reference.toml
```

The runs are of commit 37d689d9, with 92, 34 and 23 s of steal; this build has no run on a quiet host. Aeron Cluster ran earlier, on another machine of the same kind, so the two are not comparable. It syncs its log and gets bursts too,
but only echoes messages, with no matching, gateway, TLS or snapshot. Times are in milliseconds. Nothing was refused.

| System | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Full feed, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Lucerna | 0.96 | **4.22** | 8.1 | 26 | 13.6 | 14.7 |
| Lucerna | 0.84 | **2.34** | 3.8 | 8.2 | 4.2 | 6.0 |
| Lucerna | 0.89 | **3.01** | 4.5 | 16 | 5.1 | 7.0 |
| Aeron | 0.82 | 1.30 | 4.9 | 12 | | |
| Aeron | 0.82 | 1.40 | 2.2 | 10 | | |

Every run also misses the bounds for the p99.9 (2.5 ms) and the full feed (5 ms). Checkpoints registered in 16 to 17 s, against a bound of 30.

In runs of 3fa79aae, the load generator's own delay is at most 0.13 ms at p99. A checkpoint stalls matching for at most 0.22 ms.
A message takes 52 µs of CPU time in the three operators and 48 µs in the gateways, polling included.
[The journal](slowest-log.md#comparison-with-02c7b2fe) has the comparison with an earlier build.

## Other workloads

Unless stated, each row is one run of a file in `bench/workloads/` or of `reference.toml` with one change. Bold figures miss their bounds.
The rows for the crash and the failover are of c73c2a5 or shortly before it, and the others of ce676c7. Those builds, like the ones behind the rest of this page,
lacked the gateways' sync. Only the [rows for five operators and the archive](slowest-log.md) have it.

| Workload | Figure | Measured | Bound | Steal |
| --- | --- | --- | --- | --- |
| `overload.toml` | p99 at 600,000/s and at 1,000,000/s | **5.1 and 13.6 ms** | 4 and 10 ms | 4 s |
| | The full feed's p99 there | **40 and 72 ms** | 20 ms | |
| | p99 at 2,000,000/s, of which 38% are refused | 79 ms | 100 ms | |
| `growth.toml`, shortened; [a later build](overload.md#saturated-threads) | Cancels refused at 3,000,000/s; p99 there | None; **387 ms** | 1%; 100 ms | 5 s |
| | Refused at 2,000,000/s | **34%** | None | |
| `margin-limit.toml`, likewise | Refused at 1,000,000/s; p99 | **1.2%; 356 ms** | None; 10 ms | 1 s |
| `upgrade.toml`, three runs | Longest acknowledgment gap | 13, 19 and **113 ms** | 25 ms | 8, 1 and 1,618 s |
| | Catch-up of the new cluster | **1,020,000, 950,000 and 780,000/s** | 1,500,000/s | |
| | p99 during the catch-up | **9.2, 7.3 and 84 ms** | 5 ms | |
| `storm.toml` | p99 with unbatched makers | **29 ms** | 3 ms | 571 s |
| | p99 of the other sessions while 80% reconnect | **40 ms** | 20 ms | |
| | Time to reconnect | **12 s** | 10 s | |
| | Trading resumes after all operators lose power | **25 s** | 8 s | |
| `crash.toml` | Time to liquidate 26,000 accounts | 0.65 s | 1 s | 4 s |
| | Worst one-second p99 | **37 ms** | 10 ms | |
| The leader is killed, the next one paused; 4 million orders | Longest acknowledgment gap | 78 ms | 300 ms | 167 s |
| Five operators; 4 million orders | p99 | 2.4 ms; with 40 s of steal, 9.9 ms | 40% higher | 1 s |
| `--archive`; 4 million orders | p99 | 1.74 ms; the next run, of the full size without an archive, had 1.76 ms | 20% higher | 0 s |

The highest rate with a p99 within 10 ms thus lies between 600,000 and 1,000,000/s, and misses the required 1,200,000/s.
[The journal](parallel-windows.md) has the speed of the engine alone, and [many machines](../docs/scale.md) the runs across a network.

A cluster with 20 GB of state has not been measured.

## Other flows and a million messages a second

These are single runs with a tracing build. All but the last two rows have 4 million resting orders, and all predate the fix of the starved syncs. Compare a row of `flows.toml` only with its first row:
that host's disk was slow. Times are in milliseconds.

| Workload | p50 | p99 | Full feed, p99 | Steal |
| --- | --- | --- | --- | --- |
| `reference.toml`, 85 s | 0.76 | 1.70 | 6.6 | 2 s |
| The same with `--archive`, 30 s | 0.81 | 2.00 | 14 | 0 s |
| The same with 10,000 web calls a second, 15 s; REST and WebSocket had a p99 of 1.93 | 0.79 | 1.73 | 6.7 | 0 s |
| The same with client order ids and private streams, 20 s | 1.64 | 11 | 31 | 44 s |
| `flows.toml`: the reference flow | 1.01 | 4.2 | 11 | 21 s in all |
| 70% in one market, and then in another | 1.00, 0.93 | 4.1, 3.5 | 12, 12 | |
| Unbatched makers | 1.21 | 5.0 | 11 | |
| 70% from retail traders, of which the generator's own delay was 2.8 at p99 | 1.06 | 9.7 | 9.7 | |
| 20 messages a second | 1.06 | 2.4 | 6.0 | |
| `growth.toml`: 1,000,000/s, with 0.5% refused | 8.3 | **104** | **254** | 38 s |
| Its phase with many fills, with 24% refused | 24 | **42** | **643** | |

No feed had a gap. `growth.toml` misses its bounds: the matching thread took 0.86 µs a message and was 93% busy, and the gateways' shards and the load threads were saturated.
At 2,000,000/s the cluster acknowledged 1,080,000/s. On 02c7b2fe, with 11 s of steal in 28 s, the thread took 0.73 µs and the p99 at 1,000,000/s was 27 ms.

## The web API

With 10,000 REST and WebSocket orders and cancels a second beside the reference load, **the web p99 is 0.45 ms above the binary
protocol's, which itself rises by 5%** (medians of three runs of [this command](../docs/benchmarking.md#the-web-api)). The limits are 2 ms and 10%;
one run exceeded the second. Times are in milliseconds, and steal covers the 30 measured seconds.

| Seed | Steal | Binary p99 without / with the web load | REST p50 / p99 / p99.9 | WebSocket p99 |
| --- | --- | --- | --- | --- |
| 82 | 2.5 s | 2.80 / 2.69 | 0.81 / 3.04 / 4.7 | 3.07 |
| 84 | 0.2 s | 1.24 / **1.42** | 0.75 / 1.85 / 15 | 1.88 |
| 85 | 0.2 s | 1.27 / 1.34 | 0.74 / 1.77 / 5.0 | 1.78 |

These runs have three gateways and six load threads in place of four and eight, so that each web thread has a CPU. With four and
eight, the web load's generator fell a second behind.

## Single calls

These are medians in milliseconds, from one run on an idle cluster whose JVMs have just started:
`bin/lucerna bench calls --launcher bin/lucerna`. A command spends nearly all its time starting its JVM.

| Call | Blocking SDK | REST | Command line |
| --- | --- | --- | --- |
| Order | 1.6 | 5.7 | About 800 |
| Account | 1.5 | 4.7 | About 700 |
| 100 open orders | 3.1 | 7.2 | About 800 |
| Depth | 2.7 | 4.7 | About 800 |
| Proof and claim | 7.5 | | About 900 |

The last row leaves out a claim's wait for the operators' [receipts](../docs/settlement.md#receipts), which they renew every 25 ms, or every 200 ms when idle.

## Where the time goes

At the reference load the disk sets most of the latency. These are means from a trace on a quiet host, in microseconds. The tail is the slowest 2% of the
messages in the quieter half of the run.

| Stage | Median | Tail |
| --- | --- | --- |
| From the client to the leader's append | 83 | 176 |
| Until all three disks have synced; one sync takes 266 | 537 | 758 |
| Until the leader has verified the entry | 45 | 71 |
| Back to the client | 77 | 182 |

Three plain writers with no exchange need 648 µs at p99 on [that shared disk](slowest-log.md#a-second-search-which-also-missed-the-requirement).

The load has bursts at 2.9 times its mean rate. Above about a million messages a second, a burst exceeds what the single
matching thread executes, and most of the latency is the queue in front of it. [The journal](order-path-latency.md)
has the experiments.
