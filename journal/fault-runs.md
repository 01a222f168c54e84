# Fault runs and test reviews after sites, the replicated registry and rules version 5

A model ran and judged all of this, so the verdicts are model-labelled. The 32 cores were shared: the load average was 140 to 400, and steal was 18% when sampled.
Each row is a first attempt. "Light" JVM options are C1, the serial collector and no warm-up.

## The audit

| Build | Arguments | Options | Faults | Time | Result |
| --- | --- | --- | --- | --- | --- |
| cf74ca9e | `--clusters 4 --faults 200 --seed 4101 --timing` | Production | 2 | 541 s | **Failed:** three servers were not healthy in 120 s; a gap of 1.08 s; a slow transfer of leadership; a timeout in the final checks |
| cf74ca9e | `--clusters 2 --faults 100 --seed 4201` | Light | 100 | 638 s | Passed |
| cf74ca9e | `--clusters 2 --handoff-matrix --timing --seed 4301` | Light | 15 | | **Failed** in four of six groups, and was stopped |
| cf74ca9e, with the audit of 6d750ad9 | The same | Light | 62 | 811 s | Passed; the longest bounded gap was 336 ms |
| 6d750ad9 | `--clusters 2 --faults 100 --site-rtt-ms 10 --timing --seed 4403` | Light | 100 | 518 s | Passed, with 8 lost sites; the longest gap was 413 ms |
| 39697c21 | `--clusters 2 --faults 200 --timing --seed 4501` | Production | 129 | 1,122 s | **Failed:** one cluster ended at its fault 29 with a gap of 16.6 s; the other passed 100 |

No run reported a loss or a wrong answer. The three failures had these causes.

- **One session's share of the CPU.** The kernel's autogroup divides the CPU between sessions, and the audit starts all servers in its own. In the first run about 45 JVMs
  had the share of one busy neighbour. The later runs raised their session's weight through `/proc/self/autogroup`. Nothing was changed in the product.
- **The matrix's breakpoints matched no write** since log entries carry a term tag in bytes 2 and 3. They now ignore it. CI runs no case of the matrix, so it did not notice.
- **The audit killed the active cluster.** `upgrade announce` returned late, so the stop of the new cluster came 230 ms after `COMMIT`. P9 needs that cluster's majority by then.
  A breakpoint now holds it at `SEAL` until the fault has begun, and the limit is unchanged. With the stop delayed by 334 ms on purpose, the handoff aborted with a gap of 312 ms.

## The final build

These are first attempts on the code of 74bb24f6. The first two rows had the machine to themselves.

| Check | Result |
| --- | --- |
| `--clusters 4 --faults 200 --timing --seed 4701`, production options | Passed in 536 s, with 1,695,024 acknowledgments |
| The [independent check](promise-check.md) | Every promise passed, with 10 site losses and 8 upgrades |
| Simulator seeds 44,000,001 to 44,010,000 | **One failed:** in 44,006,487 a subscriber did not reach the end of its account's feed |
| `.ci/run` | **Its timed audit failed:** the first orders were rejected for margin. The set-up had not waited for its deposits to be credited. It now does, and that audit then passed |

In that seed the feed kept advancing. The check places an order at each retry, and from the third retry on the feed was exactly one event behind the read.
So the check appears to defeat itself when a feed is slower than a read. The check now gives a feed 500 ms to reach the sequence number of a read before it adds an event, and still requires exactly that number.
On 74bb24f6 the seed fails again with the old check, and passes with only that change, after the same 42 faults. So the check was wrong, and the feed reached its end without an unmarked gap. A second model read both checks, and agrees.

## Reproductions of the bugs in b9a7f895

Eight of the twelve scripts could not set up their exchange, because they start the registry's mirror. With three replicas in its place, no bug showed on cf74ca9e or 140848a1, and each log
has the step that used to fail. Three checks became stricter: trading must resume without `declare-lost`, the engine's loop must stop trading and fail every `/health`, and an archive must fill its hole after a refused retirement.
The script for the retention does not show that its compaction ran.

## The simulator

`VOLATILE_MARKET` adds liquidations, stops, quotes and margin commands to overlapping faults in three sites. Its seeds 1 to 1,040 passed, with 1,801 liquidations. Seeds 9,100,001 to 9,101,600
of all scenarios passed on 39697c21. The random schedules still have no archive server, restore, funding or sub-account. [Stalled disks on starved CPUs](bugs/starved-leader-disconnects.md) are half fixed.

## Two cores

See [kb15](bugs/kb15-handoff-on-starved-cpus.md).

## Changed tests

| Test | Verdict |
| --- | --- |
| `SubscriptionTest`'s bound of 1 or 2 heartbeats | Looser. It now requires exactly 1 without a pause and 2 with one |
| `BacklogExecutionTest`'s workload | Looser: it had lost all bursts under 300 entries. Its second half draws them again |
| `HaircutAuditor` | As strict: the same check for cross margin, and another for an isolated position |
| `CommandGenerator`, `bots.js`, `ManifestTest`, `GatewayChangeTest`, `BalanceStoreTest` | Stricter: they gained commands, replays or assertions, and lost none |
| `GlobalLimitsTest` | The same counts, set through another type |
| Existing tests that changed between cf74ca9e and c4db3e43 | None is looser. `SettingsRangeTest` lost the test of a selection that no longer exists, and `CpuDemandTrackerTest` follows the new demand at a start |
| The audit's stop of a new cluster (8fcf153c), reviewed by another model | As strict. A punctual fault releases the breakpoint before `SEAL`, so nothing changes for it; a late one now hits the step that P9's limit assumes |
| The matrix's breakpoints (6d750ad9), likewise | As strict: they match the same entries as before the term tag existed |
