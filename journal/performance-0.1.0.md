# Performance of release 0.1.0

The main figure is the p99 of the acknowledgment latency that clients see on the reference workload: 200,000 messages/s,
open loop, with synced logs, TLS, margin checks, feeds, reads and two checkpoints. **It is 1.35, 1.47 and 2.02 ms in three
runs.** Two of them meet the requirement of 2 ms, and none the target of 0.75 ms.

## Hardware and method

Virtual machines with 32 AMD EPYC cores, 128 GiB and one virtio disk. A stands for fresh ones that run nothing else, and B
for one on a busier host. One machine runs all operators, gateways, the registry and the clients, so three logs and three
snapshots share one disk queue. All hosts have other tenants, and the tail follows steal, the time that the processors waited
for the host. No run in the tables violated a promise. [Benchmarking](../docs/benchmarking.md) describes the tool.

```sh
bin/lucerna bench reference.toml
bin/lucerna bench upgrade.toml
bin/lucerna bench reference.toml --set phase.peak.duration_s=100 --set 'event=[{at_s=95,kind="lose_disk",node="follower",for_s=1}]'
bin/lucerna bench reference.toml --set 'phase.peak.rate=[600000,600000]'
```

`reference.toml` and `upgrade.toml` are Lucerna's acceptance workloads, which this repository does not contain. The state is
40,300 sessions and 16 million resting orders (2.6 GB). "Small" has the same sessions and 4 million orders.

## The reference workload

In milliseconds, on A. The runs alternated with the tag `baseline`, and nothing was refused.

| Version | Steal | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | p99 in / outside checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- |
| This | 2 s | 0.70 | **2.02** | 3.6 | 14.7 | 3.9 | 2.10 / 1.98 |
| This | 0 s | 0.56 | **1.35** | 1.9 | 8.6 | 1.8 | 1.40 / 1.32 |
| This | 0 s | 0.59 | **1.47** | 2.2 | 7.5 | 2.2 | 1.52 / 1.45 |
| `baseline` | 102 s | 1.35 | 7.84 | 21.2 | 116 | 62 | 11.2 / 6.6 |
| `baseline` | 1 s | 0.90 | 3.98 | 13.1 | 73 | 20 | 6.8 / 2.1 |
| `baseline` | 0 s | 0.90 | 2.51 | 6.2 | 40 | 7.6 | 5.4 / 2.0 |

An operator's resident memory is 5.4 GiB, with its heap and the pages that it keeps ready for a snapshot. It grew by about
0.1 GiB over two checkpoints. With half a CPU of steal, the p99 at this rate is 2.5 to 4.5 ms.

## Against the requirements and the peers

The peers ran on a machine like A, three times each. Aeron Cluster ran with fsync, and only echoes messages from one
connection, with no matching, gateway or TLS.

| Figure | Required (target) | Lucerna | Peer |
| --- | --- | --- | --- |
| p99 at 200,000/s | 2 (0.75) ms | 1.35 to **2.02** ms | Aeron: 1.9, 2.6, 4.9 ms, no snapshot |
| p99.9 / maximum | 5 / 20 (1.5 / 5) ms | 1.9 to 3.6 / 7.5 to 14.7 ms | Aeron: 3.9 to 8.9 / 8 to 13 ms |
| Highest rate with p99 within 10 ms | 1 (3) million/s | **Missed:** between 400,000 and 600,000/s | Aeron: p99 2.9 to 3.1 ms at 1.5 million/s |
| Matching stall for a checkpoint | 1 (0.1) ms | 0.09 to 0.14 ms | |
| Checkpoint registered after the epoch's end | 30 s | 21 s, by its [pace](../docs/operator.md#checkpoints) | |
| Acknowledgment gap, leader killed / paused | 300 (150) ms | 129 / 135 ms (B, small, one each) | Aeron, tuned, killed: 345, 345, 2,844 ms |
| A follower with an empty disk is back | 30 s | Voting and under 1 s behind after 14 s, with a gap of 21 ms (B, one run) | |
| Acknowledgment gap in an upgrade | 50 (10) ms | 40 ms (B, one run) | |
| Catch-up of a new cluster beside 200,000/s | 1 (3) million/s | **Missed:** 929,000/s (B, one run) | |
| `lucerna replay` of the reference load | 1 million/s | 1.15, 1.19 and 1.32 million/s, without loading and digests (B) | |
| Engine alone | 2 (4) million/s | See [engine](../docs/engine.md) | exchange-core on 12 shards: 1.9 to 2.0 million/s |

In the upgrade no request was refused and no client disconnected, but four of its workload's bounds were missed. Six
operators share the cores and the disk, and [no thread polls](../docs/deployment.md) during the catch-up and the handoff. The
p99 was 18 ms in the phase of the catch-up (bound 3) and 3.5 ms afterwards (bound 2), when the longest gap was 24 ms (bound
20). The catch-up ended 34 s after its start (bound 25).

![Latency against rate and over time, on B, at commit bccb8e7](performance-0.1.0.png)

## Other rates

On the full state, in milliseconds, in steps of 6 s on A. The first run had no steal, and the other two about half a CPU.

| Messages/s | p50 | p99 | The generator's own lag, p99 | Full feed, p99 |
| --- | --- | --- | --- | --- |
| 400,000 | 0.9, 1.5, 1.8 | 4.7, 7.6, 9.3 | 1.2, 1.5, 2.1 | 5, 6, 9 |
| 600,000 | 1.0, 2.2, 2.3 | 12, 14, 15 | 4.5, 4.0, 4.6 | 8, 9, 11 |
| 800,000 | 1.3, 4.0, 3.9 | 21, 24, 29 | 10, 7, 11 | 12, 21, 51 |
| 1,000,000 | 1.9, 7.8, 7.5 | 40, 38, 60 | 20, 13, 23 | 117, 782, 766 |

Nothing was refused. A saturated gateway serves orders first, and its feeds lag. With 2 to 4 CPUs of steal, runs from
600,000/s on collapsed, and gateways refused some requests as if the majority were lost.

With five operators on the one machine, and so six shards and six load threads, the p99 at 200,000/s was 7.5 ms (B, small,
one run with a third of a CPU of steal).

## Where the time goes

Means in the reference runs, from the servers' histograms.

| Stage | Time | Limit |
| --- | --- | --- |
| One synced write (`log_sync_ns`) | 180 to 230 µs | The disk serves a write and a flush for each of three logs in turn |
| Waiting for the previous write | About half of that | One write in flight; a second made both slower |
| Execution of an entry of 7 to 9 messages (`entry_execution_ns`) | 4 to 7 µs | Cache misses, partly taken while the entry is synced |
| Append to verified on the leader (`entry_verification_ns`) | 410 to 480 µs | The above and three hops between operators. A `send` takes 6 to 11 µs |
| Gateway, request to result | 530 to 660 µs | Two more hops, and the duty cycles of the order port and the shard |

The disk alone has a p99 of about 0.5 ms until two of three logs hold an entry. The reference load also has bursts at 2.9
times its mean rate, so its p99 is the latency at about 580,000/s, where the gateways' threads are over 80% busy, mostly in
socket calls. Those threads and the load generator's, 16 in all, also limit the highest rate; the engine does not yet.

## Single calls and the web API

The calls are from one run each on B, and are medians in milliseconds, on a small state and on one with a million orders in
one account and 100,000 accounts: `bin/lucerna bench calls --launcher bin/lucerna --duration-ms 2000 [--orders 1000000
--accounts 100000]`.

| Call | SDK | REST, cold JVM | Command line |
| --- | --- | --- | --- |
| Account | 2.1 / 2.2 | 8.9 / 7.8 | 870 / 910 |
| Open orders | 2.4 / 4,360 | 10 / refused above 10,000 | 970 / 8,450 |
| Depth | 4.5 / 4.2 | 7.7 / 8.9 | 980 / 910 |
| Order-level snapshot of a book | 4.8 / 4,520 | | |
| Proof and claim | 6.6 / 6.7 | | 900 / 850 |

When all 40,300 sessions reconnect at once, 99% have logged in and read their state within 4.0 s.

With 10,000 REST and WebSocket orders a second beside the reference load ([command](../docs/web-api.md)), **the web p99 misses
its target of the binary protocol's plus 2 ms**, by 1.2 to 1.9 ms. The order path and the load threads leave the four web
threads no CPUs of their own. In milliseconds, in three runs:

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Binary p99 without / with the web load (target: under 10% apart) | 1.82 / 2.06 | 2.11 / 2.22 | 1.93 / 2.22 |
| REST p50 / p99 | 1.1 / 5.4 | 1.1 / 6.0 | 1.2 / 5.4 |
| WebSocket p99 | 5.5 | 6.1 | 5.6 |

## Crashes and many machines

[Engine](../docs/engine.md) has a market-wide crash and a mass cancel. [Many machines](../docs/scale.md) has the latency, the
leader's CPU and traffic at each size, and the highest rate held there.
