# The run on 1,000 machines

These figures precede [write pacing](write-pacing.md). [Many machines](../docs/scale.md) has the current ones.

On 1,000 machines, 40,300 sessions sent 200,000 messages a second against 2.6 to 3.0 GB of state for 905 s. The run had a
ten-minute epoch, withdrawals, the loss of a gateway and of the leader, and an upgrade to a different build. Every
[check](../docs/benchmarking.md#the-promise-check) was done and none failed. **It missed every speed target except the failover
gap,** and [higher rates](#higher-rates) were not held.

## Hardware and method

The machines are virtual, on shared hosts, with 4 GiB a core. A round trip takes at least 2 ms, through tunnels that use the
machines' cores. The hypervisor withheld up to 1.8 cores of a server (steal), and speeds differ between machines by up to a
factor of 2. Each figure comes from one run.

| Machines | Count | Cores each |
| --- | --- | --- |
| Operators: the first cluster (blue, c603581) and the new one (green, ad2753f) | 5 and 5 | 8 |
| Gateways, with one shard each | 16 | 8 |
| Registry, its mirror, and the bench's controller | 3 | 4 |
| Load workers | 971 | 1; the 42 busiest had 2 or 4 |

The load is the population, book and flow of `bench/workloads/upgrade.toml`, open loop, with fsync, TLS, feeds and reads.
There was no archive. By default a [busy epoch](../docs/operator.md#busy-epochs) is divided, so to keep ten minutes the run set
`catch_up_replay_bytes` to 1.6 GB, the log's `max_bytes` to 8.3 GB and `preallocated_bytes` to 5.8 GB. Later epochs lasted 47 s.

The echo sends 200 messages a second through each gateway's machine and one operator's to its peers, in the same seconds as
the load, and all its samples are pooled. It has two advantages. It waits for the first of four peers, where the exchange
needs two. And its operator was the leader only until 32 s, so afterwards it avoided the busiest machine.

A gap is the longest time without an acknowledgment. A power loss drops unsynced writes, and the machine answers with
resets at once. Before a silent one the machine is cut off, so its peers need a timeout.

## Outside the faults

These 595 s include green's catch-up and the checkpoint.

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Acknowledgment | 22 ms | 111 ms | 252 ms |
| Echo | 9 ms | 31 ms | 74 ms |

| Figure | Result |
| --- | --- |
| p99 as a multiple of the echo's | **3.6; the target is 1.5** |
| Highest latency, and longest gap | 537 ms, 163 ms |
| Refused | 0.007%, 88% of them within 1 s of a leader's handover |
| The workers' own delay, p99 | 1.6 ms |
| Order-level feed | 2.7 million events a second delivered; p99 47 ms |
| Sent by the leader | 57-68 MB/s |
| Sent by a follower | 1-20 MB/s, and 39 MB/s by the one that green caught up from |
| Sent by a gateway | 5-33 MB/s |
| CPU time on the leader's machine | 5.5-5.8 cores, with the tunnel and threads that [poll](../docs/deployment.md#cpu-placement) |

## Faults and the upgrade

| Time | Event | Result | Target |
| --- | --- | --- | --- |
| 307 s | Power loss of a gateway, launched again after 8 s | 3 messages refused; p99 70 ms, maximum 4.1 s; one marked feed gap | No refusal: **missed** |
| 330 s | Green is launched | Replayed 598,000/s, 3.0 times live; caught up at 525 s | 5 times: **missed** |
| 600 s | The ten-minute epoch ends | Stall 0.32 ms; registered after 22 s; 3,940 withdrawals paid by the end | |
| 651 s | Handoff | Longest gap of those 13 s: 67 ms; `SEAL` to `COMMIT` 16 ms; no refusal | 50 ms: **missed** |
| 659-799 s | The gateways, the mirror and the registry restart in turn on the new build | 2,569 messages refused, all in the second after the first gateway exited; p99 129 ms | No refusal: **missed** |
| 827 s | Silent power loss of green's leader | Gap 294 ms; no refusal | 300 ms |
| 890 s | Three of the five operators pause for 5 s | Gap 5.3 s; every message was acknowledged or refused | |

## Higher rates

A separate run (c73c2a5) used 56 machines: five operators, 16 gateways of three shards, and 32 workers of four cores. Each
step lasted 15 s.

| Offered/s | Acknowledged/s | Refused | p99 | Order-level feed, p99 |
| --- | --- | --- | --- | --- |
| 200,000 | 200,000 | 0 | 115 ms | 61 ms |
| 400,000 | 232,000 | 42% | 1.3 s | 295 ms |
| 600,000 | 141,000 | 77% | 2.5 s | 254 ms |
| 800,000 | 145,000 | 82% | 4.1 s | 426 ms |
| 1,000,000 | 165,000 | 83% | 3.8 s | 508 ms |

**The target, that more gateways raise the rate towards 1,000,000/s, is missed.** The echo through the leader's machine had
a p99 of 2.6 s over these steps, so the network was saturated, probably by the leader's packets to 48 shards. **The check
reported a violation of P8:** in four seconds at the two highest rates, 85,314 messages were refused with `NO_MAJORITY`
although every operator was up. The other checks passed.

## Limits

- Each gateway shard has its own link to the leader. On this network, a run with 16 shards in all held higher rates than the
  run with 48, and three gateways did not hold 200,000/s.
- When delays vary, the leader hands over without a fault: five times in the run on 1,000 machines.
- A new cluster reads the log over one TCP connection, which bounded its catch-up here.
- Full and slow disks, packet loss, clock errors and a two-hour soak have run on several machines only with builds up to
  0.1.0. The [journal](scale.md) has those runs.
