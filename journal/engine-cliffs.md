# The engine's cliffs

## Problem

The engine was fast only on the traffic that it had been tuned to. On busy cores, where that traffic took 0.7 to 1.25 µs a message, a study of 2dc7f208 found:

| Traffic | µs | Cause |
| --- | --- | --- |
| Traders at their initial margin | 1.8 to 2.8 | After each price update, an account's next order read about 65 scattered cache lines |
| The same with a chosen leverage | 3.6 to 6.2 | A hash lookup for each position |
| The same while one of 160 markets is stale | 7.6 to 10 | Each fill check walked all positions up to four times |
| A login and its disconnect | 7.3 to 12.3 | Six updates of trees |
| Mass quotes | 4.6 | Not known then |

Switching on each feature for most of the traffic (`lucerna benchmark compare --features`) found more. With a million orders, an expiry on each made
a message four times slower, and so did a session's own cancel scope; both kept a tree over all such orders. Sub-accounts doubled the time, because each
order read the positions of all accounts of its owner. Isolated margin tripled it. The goals were 0.65 of the time for leveraged traders, 0.72 for mass
quotes and client order ids, and 1.3 times the flow without the feature for a leverage, sub-accounts or a halt.

## Method

`lucerna benchmark compare` runs the builds in turns on one thread, and outputs and final snapshots were equal in every finished run. All cores were shared.
Two copies of one build differed by up to 5% (11% on the short log of quotes), and absolute times by 40% between runs, so only ratios within a run count.

The **small logs** were recorded from clusters of 2dc7f208 on four overloaded cores of a Xeon: `leveraged.toml` without its gap (12,000 traders, 900,000 orders),
`growth.toml` and `hot-market.toml` with client order ids (8,000 traders, 2 million orders), and `quoting.toml`. Each measures 2.3 to 3.4 million messages, except 90,000 for quotes.

## Steps

Each row is one run, and gives the time against the previous build. A mix has a million orders.

| Step | Measured on | Ratio |
| --- | --- | --- |
| [No parallel windows](parallel-windows.md#deletion) | Small logs: leveraged; growth | 0.98; 0.95 to 0.98 |
| Sorted rows of 16 bytes, with the leverage, summed against one cache line for each market | Leveraged log; `margin-limit` with a leverage, against 2dc7f208 | 0.81; 0.54 |
| Cached sums over non-live markets, and checks of their collateral on bounds | `margin-limit` with a halt, against 2dc7f208 | 0.25 |
| Exposures in rows only for exact sums; the sweeper prefetches | Leveraged log; growth log | 0.95; 0.95 |
| A bound on an owner's lots, and prefetching of settings and members | `margin-limit`, against 2dc7f208: sub-accounts; leverage; isolated | 0.86 to 0.53; 0.54 to 0.38; 0.75 to 0.52 |
| Lists of sessions | `reference` with a reconnect for one command in twenty, against 2dc7f208 | 1.10 to 0.82 |
| A heap of expiries; chunked lists of owned orders | `reference` with each, against 2dc7f208 | 0.33; 0.31 |
| Those lists, prefetching within a mass quote, and one fill check for a side | Quoting log, against 2dc7f208 | 0.88 |
| A quote is requeued in one step, and its level is guessed first | Quoting log | 0.84 |
| The slots of client order ids load in short loops | `reference` with cancels by client order id, against 2dc7f208 | 1.03 to 0.69 |

## Result

Three runs against 2dc7f208. The last four rows and the next table ran on 32 cores of an EPYC, 18 comparisons at once, and waited for the host for 15 to 39% of their CPU time.

| Traffic | Against 2dc7f208 |
| --- | --- |
| Leveraged, small log | 0.77, 0.79, 0.80 |
| Client order ids, small log | 0.89, 0.90, 0.90 |
| `quoting.toml` with six quoters, recorded | 0.68, 0.66, 0.68 |
| `growth.toml` with 6 million orders, recorded; its last 2 million messages | 0.95, 0.92, 0.98 |
| `margin-limit` | 0.83, 0.80, 0.81 |
| `reference` | 0.96, 1.03, 0.97 |

| Feature, in the same runs | Against 2dc7f208 | Against the same mix without the feature |
| --- | --- | --- |
| Halt: `margin-limit`; `reference` | 0.21, 0.22, 0.22; 0.12, 0.11, 0.11 | 0.96, 0.83, 0.93; 1.04, 1.00, 0.82 |
| Leverage | 0.52, 0.52, 0.50; 1.01, 0.97, 0.95 | 1.01, 0.91, 0.98; 1.20, 1.22, 1.08 |
| Sub-accounts, eight for each owner | 0.66, 0.66, 0.70; 0.82, 0.80, 0.81 | 1.18, 1.33, 1.52; 1.43, 1.28, 1.28 |
| Separate price reports, `margin-limit` | 0.82, 0.83, 0.81 | 1.09, 1.12, 1.34 |
| Isolated margin, `margin-limit`; two runs finished | 0.70, 0.64 | 2.05, 1.73 |
| Expiry, `reference` | 0.45, 0.48, 0.47 | 1.47, 1.32, 1.31 |
| A session's scope, `reference` | 0.40, 0.43, 0.39 | 1.43, 1.51, 1.25 |
| Web orders, `reference` | 0.92, 0.93, 0.91 | 1.98, 1.83, 1.85 |

The last column compares different processes, so its error is about 20%. Leverage, sub-accounts and a halt together took 0.27 to 0.28 of the time, and about twice
that of the plain mix, in runs that hit their timeout. The full `leveraged.toml` was not measured: its set-up outlasted the recording's timeout.

**Missed:** leveraged traders and client order ids. Sub-accounts are at their limit or above it.

## Rejected

| Idea | Evidence |
| --- | --- |
| A row for each market in which an account has reserved lots, also under bounds | Ordinary traffic took 1.09: a trader's first order in a market inserted a row, for a sum that is rarely repeated |
| Prefetch by loads in place of stores | 1.05 on growth, and 1.14 on the leveraged log |
| Prefetch the free position records that first orders will take | 1.02, which is noise |
| No cached sums, or no envelopes (the study) | Makers took 2.7 times as long, and 1.2 times with separate reports |
| The Vector API (the study) | 6 against 8 ns a position, but it cannot round exactly |
| Classify all markets after each report (the study's prototype) | Unbounded with 2,048 markets. An entry now records until when its own markets are live |
| Sort all disconnected sessions at the next search (the same) | One search could sort 16 million. Sorting now starts at a quarter of the lowest limit |

The prototype reached 0.68 to 0.71 for leveraged traders, on a generated flow with 50,000 of them. I expected the same on a log.

## Where the time goes

On the leveraged log the margin sums are now 3% of the engine's time. Prefetch stages take a third, matching a sixth, entry checks a tenth, and the sweeper 4%; no other
part stands out. With client order ids, forgetting closed orders takes 12%, and their index about 8% more. Both goals therefore need a shorter common path.

- An isolated position walks its orders and moves cash at every order, cancel and fill.
- A web order hashes its bytes one at a time, which the rules fix, and looks up its idempotency entry without a prefetch.
- The first order of an owner in a market still reads all its accounts, and so does every order near the owner's limit.
- Exact sums are linear in the account's rows after any mark changes. An account with orders in 2,048 markets pays several microseconds each time.
