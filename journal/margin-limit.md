# Accounts at their margin limit, and price updates that visit few accounts

## Problem

With most traders near their margin limit in many markets, the cluster acknowledged 190,000 to 640,000 messages/s. Every check of such an
account failed on its cached bounds and read all of its positions. Every price update also walked all accounts, 43 in a batch.

## Method

Two logs came from clusters of b9a7f895: `reference.toml` with 13,000 traders and 8 million orders (9.0 million messages in batches of 11), and
`margin-limit.toml` at 120,000/s with a price update every 4 s (5.4 million messages in batches of 6, with 870,000 trades). Several builds replayed a log in one JVM with an operator's flags,
50,000 messages in turn. For rules version 5 the order ids were translated first. The figures are total thread CPU time. The load average was 20 to 95 on 32 cores, and two copies of one build differed by 2%.

## Margin checks

| Option | Outcome |
| --- | --- |
| Exact sums for all accounts | Not built. Each price update would make every active account read its positions |
| Exact sums that any change of a mark discards | Not built. With 1,000 markets that report separately they would last about a millisecond |
| Narrower envelopes | Not built. An account that places orders until one is rejected is within any envelope of its limit |
| The same fields hold bounds or exact sums, and exact sums replay a ring of mark changes | Chosen. It needs no further byte of an account or position |

An account replays the changes only if they do not outnumber its positions. Three and six times that limit took 1.13 and 1.21 of the time.
A copy of the mark in `Market`, with one more prefetch stage in the scan, gained nothing and was dropped, as were sums in local variables.

## The scan

| Option | Outcome |
| --- | --- |
| A derived index of endangered accounts | Rejected. A slice's end would depend on what a restore rebuilds. If healthy accounts cost nothing instead, a slice has no bound |
| A liquidation price for each position, in a tree for each market | Not built. With cross margin, each fill moves all of an account's prices |
| Replicated levels by the ratio of equity to margin | Chosen. It generalizes the idle flag, and replaces the constant cost of a visit |

A fill that raises a position has passed a ratio of 2, so an account that covers its initial margin keeps level 2 without a further check. That suits parallel execution.
The passes that follow a ranking or a haircut now visit only level 0. A routine slice visits 128 accounts with one position again.

The first version set levels under rules version 4 too, which the replay's count of pending batches showed. The second left accounts on exact sums there, and took 1.59 of b9a7f895's time.

## Results

| Figure | 47be20bf | Now |
| --- | --- | --- |
| Margin-limit log, time over b9a7f895's | 1.32, 1.34 | 0.63, 0.64, 0.65 |
| `benchmark engine --mix margin-limit`, million commands/s | 0.30, 0.30 | 0.76, 0.78 at the same time; 0.95 and 1.01 later, on other seeds |
| `benchmark stress` with 100,000 breached and 300,000 other accounts | 139,484 batches, 4.4 s | 6,115 to 6,268 batches, 1.44 to 1.50 s; p99 of a batch 0.71 to 0.79 ms |
| Reference log, time over b9a7f895's | 1.07, 1.11, 1.11 | 1.01, 1.04, 1.05, 1.06, 1.06, 1.07 |
| Its batches that left work pending | 76,995 | 4,531 |

The stress benchmark runs until no work is pending, so the earlier figure includes the scans of later price updates. The margin sums and the levels were not timed apart, except that
under rules version 4, which has no levels, the margin-limit log takes 0.68. On that log 37% of the time is still the one evaluation of each account after a price update.

## On a cluster

**Both goals are missed:** a million messages a second at the margin limit, and 100,000 liquidations in 5 s with a worst second of 25 ms. Each row is one run of ec68f255 on 32 cores that ran nothing else,
and no run broke a promise. No earlier build ran these workloads.

| Workload | Result | Steal |
| --- | --- | --- |
| `margin-limit.toml`, 25 s at 1,000,000/s | 595,000/s acknowledged and 41% refused. The generator's send lag had a p99 of 25 s | 113 s |
| The same at 600,000/s | Nothing refused, 95,000 fills/s. The worst second's p99 was 987 ms, and that of the send lag 795 ms | 4 s |
| `crash.toml` with 220,000 leveraged offline accounts | 106,795 breached and 57,831 bankrupt. `liquidation_s` 6.9, worst second 344 ms, 0.3% refused, full feed p99 1.35 s | 43 s |

The generator falls behind in the first two, so they do not show the cluster's limit. The crash's latency was not traced. On the loaded machine, at 50,000/s, a similar crash took 9.8 s with a worst second of 127 ms.

## The ordinary path

**The goal of 0.85 of b9a7f895's time is missed,** and its redesign was not built: arrays in place of the positions' order lists, and recent orders addressed by id.
The profile is flat, with a quarter in the prefetch stages and no method above 3.1%.

| Work deleted, as a bound | Time over b9a7f895's |
| --- | --- |
| The page cursors' trees | 1.04, beside 1.06 |
| The positions' order lists with their trees | 0.99 and 1.00, beside 1.04 and 1.05 |
| The fill check on entry | 1.03 |
| Inlining of eleven rare methods | 1.02, 1.04 |

Deleting the fill check first seemed to give 0.91. That build accepted other orders, so the translated ids no longer matched.

With quotes, sub-accounts and fee tiers present, the log takes 1.02 to 1.05 in seven runs.

Under rules version 4, in which a new cluster catches up during an upgrade, it took 1.21 to 1.28, because each result was converted to the earlier schema. Writing that form directly gives 1.06 and 1.07.
One of about 70 restores for these runs lost a thread to a race on the store's list of regions, which is now replaced on each addition.

## Independent tests (model-labelled)

They found no fault.

| Check | Result |
| --- | --- |
| `MaintenanceMarginPropertyTest` computes equity and margins from the positions, through gaps, funding, fees, tier changes, halts, outages, transfers, quotes, restores and changes between rules versions 4 and 5 | 150 seeds pass, and 25 more runs after steady drifts were added |
| The same with wider bands planted | Eight times the width fails 3 of 3 seeds. Four times passes, so the exact width rests on the derivation in `ScanLevels`, which was checked by hand |
| `crash.toml` at a scale of 0.02, with the leader killed 50 ms after the gap | No violation, and 524 accounts liquidated. Two latency bounds were missed on a loaded machine. After a restart of all servers, none of 113 sampled accounts was under its margin |
| Logs of a scaled `crash.toml` from b9a7f895 under rules versions 2, 3 and 4 | `lucerna replay` reproduces four checkpoints of each |

`BoundedWorkTest` still asserts an exact count: 40 batches in place of 238, because a visit of an empty account costs 1 in place of 6.
`IdleAccountScenarioTest` has six times the accounts for the same reason. `ReportOrderPropertyTest` and `StopAfterOutageScenarioTest` became stricter.
