# 2,048 markets, 67 million accounts, and state that threads can divide

## Problem

Release b9a7f895 stopped at 256 markets and a million keys, while real venues list up to 900 perpetuals. Larger constants
were not enough. Each account had a directory slot for every market, which would be 8.7 KB. Its sums fitted int64 only because it had at
most 256 positions. Each price report made seven passes over all markets, and each scan visited every account.

## Sums within int64

| Option | Outcome |
| --- | --- |
| 2^50 in place of 2^53 for each market | Listed markets have a fixed highest price, and new ones would get an eighth of it |
| At most 256 markets for an account | A maker could not quote all markets |
| The notional of an account's positions at the highest prices is at most 2^61 | Chosen. It is the bound that 256 markets gave, so it never binds under earlier rules and needs no flag |

Open orders are outside that bound, so the initial margin saturates at 2^62. The entry check's shortcut at first skipped the new limit.

## Positions

Each account has its own hash table by market id, and a sorted list of its nonzero positions. One table for all accounts was
not built: it needs a cache line for each position. Unused records are swept, since an account can try every market for free.

The table's address first pushed the bound of the initial margin into the account's second cache line, unnoticed.
`Layout.startSecondLine` now fails in that case. A prefetch also stored a zero in the top byte of the account id, which was safe only below 2^24.

## Room for fields

Account and position records of 256 bytes cost 3% in one run, so rare fields went into extension records. The retry round, the terms hash
and the gain offset no longer overlay other fields in memory; `OrderSource` and `PositionSource` keep their released encoding.

| Record | Spare | In its extension |
| --- | --- | --- |
| Order | 1 attribute bit | 48 bytes |
| Account | 9 bytes | 28 bytes |
| Position | 2 bytes | It has none |

A closed order's time and cause still overlay its priority and a link. In the extension they would cost each order with a client order id another record.

## The scan

A routine visit costs 6 up to 63 positions, so fills do not move the end of a slice. One constant for all sizes would let a slice evaluate 88,000 positions.
Idleness is replicated, and only every 1,024th scan sets it, so that the set of scanned accounts rarely depends on the last few commands.

Tests that lengthened a scan with empty accounts would have passed without testing anything. They now create those accounts under rules version 4.
The scan of `BoundedWorkTest` takes 238 batches in place of 40, because its accounts cost 6 and not 1. Accounts with one position are
scanned at a third of the former rate, and those with more than five faster.

## What threads still share

`MarketState` has a shard's trees, page index and counts, and the differential twin cycles through 1 to 3 shards. `ExecutionContext` has a thread's scratch
objects, fees and fill count. Order execution still writes these shared things: the order id counter, both id indexes, the free lists of orders, positions and level pages,
the expiry and voided trees, the set of active accounts, and account records.

## Measurements

The machine had a load of 20 to 120 on 32 cores, and no instruction counter. `lucerna benchmark engine` with 4 million resting orders, alternating three times,
gave 3.1 to 4.2 million commands/s for b9a7f895 and 2.4 to 4.2 million after all steps, which decides nothing. So both builds also ran that workload in
one JVM, alternating every 50,000 commands. The table has the median ratio of thread CPU time, in batches of 256. Two copies of one build differed by up to 5%.

| After | Time over b9a7f895's |
| --- | --- |
| The limits; the invariant checker, which no operator runs | 1.04 |
| The changed-market sets and the scan | 1.04, 1.05, 1.08, 1.11 |
| Extension records and `MarketState`, with the new fill check on entry | 1.12, 1.14 |
| A prefetch of what that check reads | 1.05 to 1.10 in 6 runs; 1.01 to 1.09 with the check disabled |
| `ExecutionContext`, with all other rules of version 5 | 1.07, 1.08, 1.13 |

**The goal of an unchanged ordinary path is missed.** In one profile the directory stage, new directory entries and the scan added 3%, and the entry check 3%.
Reading the first shard's counts without a loop gained nothing, and neither did prefetching the market objects.

| Figure | b9a7f895 | Now |
| --- | --- | --- |
| A price report and its scan with 4, 256 and 2,048 markets | 0.7 µs, 2.9 µs, refused | 1.0, 0.9, 1.1 µs |
| Resident memory with 10 and 1,000 traders | 2.9 and 24 MiB | 2.2 and 16 MiB |
| Creating and closing an engine | 0.5 ms | 1.1 ms |
| An idle account | 1,280 bytes | 128 bytes |

The engine's main code gained 2,314 lines and lost 857.

## An independent test

A model that wrote none of this ran a real cluster with 2,048 markets, in each of which accounts 67,108,863 and 16,777,221 had a position.
It used CCXT, the console, the archive, and the SDK and gateway of b9a7f895, through an upgrade, a bankruptcy, a restart and a claim.
The differential tests also ran once with an idle check in every scan, and no idle account had a position, order, debt, claim or held gain.

| Find | Outcome |
| --- | --- |
| Only 2^22 accounts can withdraw, but any could deposit | The registry refuses a first deposit beyond that count. Lifting the limit needs another way to submit leaves: 2^26 are 805 MB, and the servers have heaps of 2 GiB |
| More than 2^29 position records threw an exception | Positions and dead-man switches have a limit. The number of records could not decide, since it depends on sweeps and restores |
| A deleveraging queue stopped the sweep of its market | Queues hold account ids, so the sweep has no exception |
| The gateways admit dead-man switches at any size of the state, now 2,049 for an account | Under memory pressure a new switch for one market needs an open order there |
| `bookTicker` without a symbol exceeded the 1,024 pending reads of the public session. All 91 calls failed, and so did 85 of 180 `premiumIndex` calls beside them | It reads in paced groups. None of 13 and 355 failed, and a list takes 0.4 s |
| A gap in the archive queried every id up to the highest | It visits the accounts that exist |

Left as they are: due funding passes over all markets once for each due time, and price levels are reserved for 2^20 accounts only.
A routine slice visits 43 accounts with one position, where it visited 128. `premiumIndex` and `positionRisk` read all markets even for one symbol, and took 15 ms.
A gateway loads its tickers at 10 ms for each market, so it refuses the list of all tickers for at least 20 s after its start.
