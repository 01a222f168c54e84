# Thirty machines

These figures precede sites and the replicated registry. [Many machines](../docs/scale.md) has the current ones.

On 30 machines, 40,300 sessions sent 200,000 messages a second against up to 2.9 GB of state for 792 s. The run had a
ten-minute epoch, withdrawals, the loss of a gateway, and an upgrade to a different build. The steady p99 was 31 ms, one message
was refused, and no [check](../docs/benchmarking.md#the-promise-check) failed or was left undone. **The upgrade gap missed its target.**

Only an [earlier build](scale-1000-machines.md) has run on 1,000 machines. It passed every check, and missed every
speed target except the failover gap.

## Hardware and method

The machines are virtual, on shared hosts, with 4 GiB a core. A round trip takes 2 to 3 ms, through tunnels that use the
machines' cores. One bare TCP connection carried 27 to 59 MB/s, and four from one machine 103 to 623 MB/s. Speeds differ
between machines by up to a factor of 2. Each figure is one event or phase; where two are given, they are from two runs.

| Machines | Count | Cores each |
| --- | --- | --- |
| Operators: the first cluster (blue) and, in upgrades, the new one (green) | 5 and 5 | 8 |
| Gateways, with three shards each | 8 | 6 |
| Registry with the bench's controller, and its mirror | 2 | 4 and 1 |
| Load workers | 10 | 4 |

The load is the population, book and flow of `bench/workloads/upgrade.toml`, open loop, with fsync, TLS, feeds and reads.
There was no archive. The runs of partial failures and of higher rates had 2 million resting orders instead of 16 million.

The [echo](../docs/benchmarking.md#several-machines) passes through a gateway's machine, the current leader's and a majority of
the operators'. A script on each load machine sent it 40 messages a second and kept each sample's time, so that they could be
pooled by phase. That makes three round trips. In that build an order made four with five operators; it now makes three too.

A gap is the longest time without an acknowledgment. A power loss drops unsynced writes, and the machine answers with
resets at once. Before a silent one the machine is cut off, so its peers need a timeout.

## The whole scenario

Green was 1af9e620, and blue lacked its last changes to the handoff. By default a [busy epoch](../docs/operator.md#busy-epochs) is
divided, so to keep ten minutes the run set `catch_up_replay_bytes` to 1.6 GB, the log's `max_bytes` to 8.3 GB and
`preallocated_bytes` to 5.8 GB. Leaders and the majority were lost in [another run](#power-losses).

| Time | Phase | p50 | p99 | Echo's p99 | Ratio; the target is 1.5 |
| --- | --- | --- | --- | --- | --- |
| 20-200 s | Steady | 15 ms | 31 ms | 21 ms | 1.49 |
| 230-580 s | With the gateway's loss and green's catch-up | 20 ms | 43 ms | 26 ms | **1.65** |
| 580-640 s | Checkpoint | 17 ms | 31 ms | 22 ms | 1.43 |
| 655-740 s | Handoff and gateway restarts | 15 ms | 34 ms | 24 ms | 1.42 |

Steady phases of other runs had ratios from 1.4 to 1.7. In the steady phase the order-level feed had a p99 of 18 ms, and the leader sent 58 MB/s.

| Time | Event | Result | Target |
| --- | --- | --- | --- |
| 330 s | Power loss of a gateway, launched again after 6 s | One message refused as `NOT_CONNECTED`; longest latency 2.1 s | No refusal: **missed** |
| 370 s | Green is launched | Replayed 1,453,000/s, 7.3 times live; caught up at 443 s | 5 times |
| 600 s | The ten-minute epoch ends | Stall of at most 0.35 ms; registered after 22 s; 3,395 withdrawals paid by the end | |
| 665 s | Handoff | Gap 72 ms; no refusal. With the smaller book, ce676c79 had 40 ms | 50 ms: **missed** |
| From 677 s | The gateways restart on the new build, one every 10 s | No refusal | No refusal |

## Partial failures

These ran at 200,000/s on d6d92e51 and on ce676c79, for 8 s each. On ce676c79 no check failed or was left undone.

| Fault | Result | Refused | Target |
| --- | --- | --- | --- |
| The leader is cut off from all gateways | Gap 383 ms, and at most 417 ms | 0, 0 | 500 ms |
| The same, outbound only | Gap 320 ms, and at most 417 ms | 0, 0 | 500 ms |
| The leader is cut off from one gateway | Longest latency 651, 623 ms | 0, 0 | 1 s |
| One gateway is cut off from all operators | Longest latency 934, 475 ms. A session that was idle moves after its first refusal | 4,503, 2,810 | 1 s |
| The leader's link is capped at 200 Mbit/s | Replaced after 0.2, 1.1 s | 0, 41,071 | 2 s |
| The leader runs 8 ms in every 80 | Replaced after 1.1, 0.1 s | 13,207, 0 | 2 s |
| Green is cut off from the gateways throughout (ce676c79) | Not ready, and a forced announcement was aborted; gap 14 ms | 0 | No handoff |

## Power losses

This run (ce676c79) had 2.7 GB of state, and ten-minute epochs that were divided as by default. No check failed. The comparison of orders
with the feed was left undone, because each subscriber of all markets had a marked gap.

| Fault | Result | Target |
| --- | --- | --- |
| The operators' name resolution hangs for 75 s | Trading, the failover below and a snapshot went on. Calls to the registry need the resolver | |
| The leader silently loses power at 350,000/s | One election; gap 272 ms; 6,975 refused | 300 ms |
| All operators lose power 2 s after a checkpoint is registered | Trading resumed 8.4 s after the launch | 8 s: **missed** |
| The same shortly before the next one, with 92 s of log to replay | 18.4 s | 20 s |

## Higher rates

Each step lasted 8 to 12 s. The run with 8 gateways (d6d92e51) lost its leader at the end of the step at 600,000/s. The run with 16 gateways had 24
workers, and was dc288ae7 with today's write pacing.

| Offered/s | 8 gateways: acknowledged/s | p99 | Feed p99 | 16 gateways: acknowledged/s | p99 | Feed p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 | | | | 400,000 | 67 ms | 49 ms |
| 600,000 | 600,000 | 119 ms | 164 ms | 600,000 | 77 ms | 492 ms |
| 800,000 | 781,000 | 221 ms | 1.0 s | 789,000 | 148 ms | 1.1 s |
| 1,000,000 | 882,000 | 399 ms | 2.2 s | 857,000 | 631 ms | 1.4 s |
| 1,400,000 | 996,000 | 1.8 s | 2.4 s | | | |

The excess was refused as `OVERLOADED` or `QUEUE_FULL`. The load changed no leader, and no check failed; the comparison with the feed was left undone.

**The target of 1,000,000/s with a feed p99 under 100 ms is missed, and more gateways do not help.** A follower's copy of
the log takes 42 MB/s at 1,000,000/s, and a whole feed about 45 MB/s at 600,000/s. Each uses one connection, and that is
about what one carries here.

`bench/workloads/crash.toml` also ran at 600,000/s, with five operators and 40,000 depth subscribers (4e067469). It had 45,539
liquidations, a p99 of 81 ms, and no refusal, election or client closed by a gateway. The order-level feed had a p99 of 1.6 s and 815
marked gaps, so the comparison with it was left undone.

## Limits

- The leader's packets still grow with the number of shards, though hardly with the rate. With the echo's, it sent 17,000 a second to 24 shards and
  23,000 to 48.
- A brief slowdown can still count as overload. One second at 350,000/s had 1,348 refusals with every server up.
- Full and slow disks, packet loss, clock errors and a two-hour soak have run on several machines only with builds up to
  0.1.0. The [journal](scale.md) has those runs.
