# Releasing results ahead of the gateway's sync

**Problem.** Release b9a7f895 held every result until the gateway had synced its watermark. That second sync in series took the reference p99
from 1.1 to about 3 ms. Its purpose is to expose operators whose disks were rolled back.

## Options

An earlier prototype alternated these inside one run of `reference.toml`. Figures are p50 / p99 in ms.

| Option | Latency | Fewest rolled-back operators that lose a released entry, of 3 / 5 |
| --- | --- | --- |
| Always wait for the gateway's sync | 1.48 / 2.96 | Never |
| Never wait | 0.53 / 0.96 | 1 / 1, after a kill of the gateways |
| Wait for every operator, or else for the gateway; background sync every 20 ms | 0.66 / 1.40 | 2 / 3, after a kill of the gateways |
| The same, with continuous background syncs | 0.87 / 1.62 | The same |
| The same, with a background sync every 100 ms | 0.64 / 1.32 | The same |

The third was built, with a sync every 50 ms and two additions.

- **A mapped file** takes the watermark before each early release, so a kill forgets nothing. Each shard has two records that alternate.
  It is not part of `witness-v1`, because each sync would write-protect the page, and b9a7f895 takes a longer file for a damaged one.
- **A window of 100 ms.** An early release needs a synced watermark whose entry the leader appended within the last 100 ms.

Three ways to measure that age were considered.

| Age from | Verdict |
| --- | --- |
| The end of the gateway's last sync | Wrong. A gateway that resumes after a pause syncs an old frame, and then releases a much later one |
| The log time of the two entries | It depends on the operators' clocks, and feed frames have no time |
| A query to the leader for its last index, timed on the gateway's `CLOCK_BOOTTIME` | Chosen. Any later entry was appended after the query. It costs 50 small frames a second for each busy shard |

## The model

The prototype's breadth-first search of elections, recovery and one gateway was extended with the mapped file, the window and the age of
entries. These searches have 3 operators, 2 entries and 2 elections, and a recovery that lacks one operator. Generations are not modelled.

| Gateway fault, and two rollbacks unless stated | Result | Million states |
| --- | --- | --- |
| Kill; copies of any age | Pass | 1.8 |
| The same without the mapped file | Loss | |
| Power loss; one rollback of any age, and one restart | Pass | 1.9 |
| Power loss; logs that end within 100 ms of an early release | Loss: the stated limit | |
| Power loss; logs that end earlier | Pass | 9.1 |
| The same with 3 entries | Pass | 175 |
| The same with 5 operators, 2 entries, three rollbacks and one outage | Pass | 273 |
| Logs that end earlier, without the window | Loss | |

**A wrong guess.** The limit was expected to be "a copy that was taken within 100 ms of the power loss". The model refutes that wording twice.

1. If every gateway freezes, or its disk stalls, and it loses power later without another sync, the 100 ms count from the stall.
2. A copy of any age can catch up in part from the last holder, which then goes missing just as that log ends inside the 100 ms.

So the limit is stated by where the longest answering log ends, relative to the gateways' last release. The window is no wider in either case.

**Making recovery wait** would remove the limit: a gateway would be no witness after a power loss until it has followed a leader. In the first case
the survivors hold the same bytes as after a harmless power loss of all servers, so every such power loss with one operator missing
would then need `declare-lost`. That breaks P8 and `RecoveryEvidenceTest.resumesAfterAPowerLossOfAllServersWithOneOperatorMissing`, so it was not built.

## The simulator

`UnsyncedReleaseTest` rolls back two of three operators to copies that are 101 ms to 3 s old, with and without a quiet period and clock steps of an hour.
Three existing tests failed with the rule.

| Test | Cause | Change |
| --- | --- | --- |
| `GatewayDiskTest`: no acknowledgment 10 ms after all gateway disks stall | It asserts the old mechanism | It keeps that limit with one operator down. With all up, `UnsyncedReleaseTest` requires 100 ms |
| `PartialFailureTest`: at most two new terms when every link is capped | A leader named a successor that was 3 entries behind the other follower, and so lost. 1 of 70 seeds, and 0 of 70 before | The leader waits one more timeout while its successor would lose. The test is unchanged |
| `CatchUpTargetTest`: a wiped follower has replayed 3,000 requests | The test read a count in the step of the rejoin, before any entry was verified. 2 of 100 seeds, and 1 of 100 before | It reads the count 100 ms later |

**The prototype's failing seed,** 91134, had a gap of 3.9 s, whose trace involves no release. The leader's state had diverged without any different
output. While a follower was down, the other two signed different digests. The follower returned, and waited 10 s for a checkpoint that needed its own
signature. The other follower then failed and waited likewise, so nothing was certified for 23 s, and the log of 2 MiB filled. Seeds 91000 to 91299 pass with the rule as built.

The leader now subtracts the signatures on minority digests from the operators that could certify the awaited checkpoint, and withdraws its target
if the rest are no majority. Ending the wait on the follower was rejected, because the leader would still withhold the old log. `CatchUpTargetTest` scripts
the sequence. From the restart to the next certificate took 10.5 s with epochs of 1 s, and 1.7 or 4.2 s with epochs of 18 s. It now takes at most 0.5 s.

## Result

`reference.toml` on an otherwise idle machine with 32 cores and one disk, alternated in this order. The new build also had about half of the
changes of rules version 5. Times are in ms. Nothing was refused, and no check failed or was skipped.

| Build | Steal, s | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Full feed, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b9a7f895 | 96 | 1.84 | 6.27 | 10.2 | 37 | 12.7 | 14.0 |
| The rule | 21 | 0.80 | 2.54 | 4.2 | 10 | 4.6 | 5.7 |
| b9a7f895 | 3 | 1.58 | 3.41 | 6.1 | 32 | 21.8 | 9.5 |
| The rule | 5 | 0.82 | 2.90 | 6.4 | 20 | 8.9 | 7.1 |
| b9a7f895 | 2 | 1.54 | 3.12 | 4.9 | 17 | 7.4 | 8.3 |
| The rule | 1 | 0.75 | 2.05 | 3.0 | 8 | 3.6 | 4.1 |

## An independent test

A model that did not write the rule tested it; the results are model-labelled. Real clusters of 3 operators and 2 gateways took 2,000 requests/s from the audit's
clients, on an overloaded machine. Each trial copied both followers' disks, killed the operators and gateways, and restarted the gateways and the copies. A power loss
was a kill followed by the deletion of `witness-unsynced-v1`.

| Gateway fault | Age of the copies | Trials | Result |
| --- | --- | --- | --- |
| Kill, also after a disk stall or a pause | 31 to 350 ms | 7 | Recovery waited in the 6 with later acknowledgments. No loss |
| Power loss, also after a quiet period, a pause, or a clock step of up to an hour | 129 ms to 1 s | 10 | Recovery waited. No loss |
| Disk stall from the copy on, and then a power loss | 66 to 154 ms | 4 | 3 had no later acknowledgment. One lost at least 35 requests: the stated limit |
| Kill and power loss, with one gateway or one operator of b9a7f895 | 72 to 187 ms | 4 | No loss, nor in 6 failovers |

With gateway syncs of 15 ms, the median latency was 7.7 ms with all operators and 20.5 ms with a dead follower. A healthy cluster still held about 45% as many frames
as one with a dead follower, probably because the overloaded machine often exceeded the leader's timeout of 1 ms.

The first store to a mapped page after its write-back is a page fault in the file system. A separate program measured 37 µs in the median, 0.7 ms at p99
and at most 9 ms. With Linux's defaults a shard should pay that about twice a minute.

| Mutant | Tests that failed | Tests that now fail too |
| --- | --- | --- |
| No mapped record | `ReleaseWindowTest`. In the simulator, a stalled write could survive the kill | `UnsyncedReleaseTest`, whose writes now fail instead |
| No limit of 100 ms | `ReleaseWindowTest`, and the stall in `UnsyncedReleaseTest`. Background syncs covered all 13 rollbacks | 5 rollbacks without a sync |
| A majority instead of all disks; feeds always set the flag | `GatewayDiskTest` | `UnsyncedReleaseTest` |
| The leader's own disk does not count | None | `UnsyncedReleaseTest` |
| The leader waits 50 ms for the last operator | None | `FullReplicationWaitTest` |

The middle column covers `ReleaseWindowTest`, `UnsyncedReleaseTest` and `GatewayDiskTest`.

## With all changes of rules version 5

Commit 88221661, alternated with b9a7f895 in the same way. Each build's rows are in the order of their runs.

| Build | Steal | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Full feed, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lucerna | 29 s | 0.91 | **4.06** | 6.6 | 14 | 8.6 | 7.9 |
| Lucerna | 6 s | 0.84 | **3.30** | 6.7 | 12 | 8.4 | 6.1 |
| Lucerna | 1 s | 0.71 | **2.02** | 3.2 | 16 | 5.2 | 4.4 |
| Release b9a7f895 | 33 s | 1.75 | 5.44 | 8.6 | 19 | 10.1 | 13.5 |
| Release b9a7f895 | 4 s | 1.61 | 3.34 | 5.8 | 29 | 21.1 | 9.2 |
| Release b9a7f895 | 1 s | 1.48 | 3.31 | 6.7 | 13 | 7.5 | 7.6 |

The rule halves the p50. Its p99 was lower in all six pairs of the two comparisons, but here the medians are equal within the noise: 3.30 and 3.34 ms.
So it does not restore the 1.1 ms of a release that waited for a majority only.

**A longer wait for the last operator gained nothing measurable.** The guess was that the timeout of 1 ms starts gateway syncs, which slow the shared disk
further. These runs of b6e738c9 alternated with a build that waits 5 ms, and had 60 s of peak load. The tail follows the steal.

| Timeout | Steal, s | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 1 ms | 67, 2, 1 | 1.10, 0.71, 0.73 | 6.24, 1.58, 1.92 | 9.9, 2.6, 3.0 |
| 5 ms | 28, 1, 2 | 0.89, 0.77, 0.78 | 3.76, 1.86, 1.81 | 6.3, 3.7, 2.9 |

## The deletion

`release_before_sync` was deleted after release 2dc7f208, the last commit that has it. It could lose acknowledged orders, it was off, and it
reached into 30 files: a flag in four messages, a query for the leader's log end, a wait for the slowest operator and a mapped file.

- **An old gateway with the setting on needs no special case.** It releases early only what a frame marks with `isOnAllDisks`, and no operator sets
  that field any more. So from the handoff on it waits for its sync. The fields and the two messages stay in the schema, which only grows.
- **`witness-unsynced-v1` is migrated.** After a kill it can be the only record of a release, so `EarlyReleaseFile` adds it to the synced state at the first start, and then deletes it.
- **The key is refused** like any unknown one. Ignoring it would keep a setting that does nothing.
- **Tests.** `WatermarkRollbackTest` has the rollback cases of `UnsyncedReleaseTest`, under the remaining rule. `GatewayDiskTest` has its limit of 10 ms with all operators up again.

## Independent test (model-labelled)
A model tester upgraded an exchange of 2dc7f208 with `release_before_sync` on, under 300 requests a second from that release's SDK. The upgrade stopped at once and named the key. Without the line it completed, refused no request and broke no promise, and `witness-unsynced-v1` was gone.

Gateways of 2dc7f208, of this build and of 2dc7f208 again then started on one witness file, without operators or `watermark.json`, and were killed. Each loaded the same watermark and left the same bytes. This build held the file with `O_DIRECT` and `O_DSYNC`.
No real power loss was applied, so torn writes have only `WitnessFileTest`, which tries all 256 combinations of sectors.

By its code, a running gateway no longer notices that its witness file was moved or replaced, and goes on writing to the one that it opened.
