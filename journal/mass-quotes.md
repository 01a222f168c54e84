# Mass quotes, protection and cancel scopes

## Problem

A maker with 20 levels a side in 30 markets needed 1,230 commands for a requote, against a limit of 1,000 a second. One taker batch
filled 600 of its 600 asks. One strategy's disconnect cancelled another's stop.

## Cancelling a subset of orders

A mass cancel voids all orders of a position's side up to an order id, in O(log n). Protection, a session's disconnect and a cancel
that spares stops each need a subset. Only the chosen options were built; the other figures are estimates.

| Option | Cost | Outcome |
| --- | --- | --- |
| Remove the orders at once | 140 bytes of events each: 170 MB in one batch when 1,000 makers lose a gateway | Rejected |
| Mark each order, and remove in slices | About 0.3 µs each, so one taker order could stall matching for 20 ms | Rejected |
| A session id in every order | The order record's two cache lines are full | Rejected |
| An owner in the extension record, and a generation or an order id in the owner | O(log n) to fire, for each side of a market with an order. An ordinary order pays one bit test. Margin is free only after the removal, as with an expiry | Chosen for groups and sessions |
| Visit the stops to spare them | 100,000 stops at 2,000 cancels a second would occupy the engine | Rejected |
| Sums of the stops of each side | O(log n), and two tree operations for each stop | Chosen for stops |

A group belongs to the account and not to a session, so that another key can read and reset it without ending the bot's connection.

## The events of a requote

Each changed quote has an `OrderEvent` and a `BookEvent`, and a quote without a fill moves under its order id. So archives, streams
and older clients need no change. One event for a whole ladder would save about 60% of the output, but every consumer of an account's
stream would have to rebuild orders from it. It was not built.

## Measurements

A requote replaces 40 quotes. As single commands it is a mass cancel and 40 orders with client order ids. The cluster ran
`quoting.toml`, 1,500 requotes a second, and its figures are less those of a run without the quoter. Each range covers three
alternating runs on 32 cores with a load average of 54 to 132.

| Figure | Single commands | Mass quote, 40 change | Mass quote, 4 change |
| --- | --- | --- | --- |
| Engine time, µs | 39.3-44.7 | 7.3-8.9 | 4.1-4.7 |
| Input, bytes | 1,727 | 375 | 375 |
| Output, bytes | 15,524 | 5,604 | 636 |
| Sent by operators and gateways, MB/s | 64.8-65.9 | 24.1-24.8 | 4.8-6.1 |
| CPU of operators and gateways, cores | 0.83-1.63 | 0.44-0.76 | 0.36-0.89 |
| The other clients' p99, ms (5.7-22.4 without the quoter) | 5.2-10.4 | 6.7-11.5 | 3.6-8.0 |

The goal was a third of the bytes and of the cluster's CPU time. The bytes are 0.37 if every quote changes, and 0.08 if a tenth do. The
CPU time is 0.47-0.53, and was 0.81 in one earlier run. It does not fall when fewer quotes change, so it is probably the cost of
replicating and syncing one more log entry, which both forms pay. The p99 shows only the machine's noise.

For ordinary orders, `benchmark engine` with 2 million orders and batches of 20 ran 1.50-2.15 million commands a second before the
change (median 1.78) and 1.68-2.39 million after it (median 1.93). That cannot resolve a difference of a few percent.

### On an idle machine

`quoting.toml` with phases of 12 and 15 s and no CPU placement, at the commit "List an account's stops without reading its other orders", on 32 idle
cores with 0 to 10 s of steal in each run. The three forms ran in turn, three times. Bytes are those of the loopback device. CPU is the run time of the
operators' and gateways' threads over 11 s, without the compilers'.

| Figure | No quoter | Mass quotes | Single commands | Ratio of the increases |
| --- | --- | --- | --- | --- |
| MB/s | 5.4 / 5.4 / 5.4 | 31.1 / 31.3 / 31.1 | 74.3 / 73.0 / 74.2 | 0.37 / 0.38 / 0.37 |
| Cores | 2.85 / 2.93 / 3.10 | 3.76 / 3.75 / 4.33 | 4.62 / 4.46 / 4.72 | 0.52 / 0.54 / 0.76 |
| Of those, the three engine threads | 0.23 / 0.23 / 0.25 | 0.36 / 0.37 / 0.47 | 0.64 / 0.62 / 0.67 | 0.33 / 0.35 / 0.53 |
| Consensus and log writers | 1.37 / 1.41 / 1.47 | 1.96 / 1.95 / 2.14 | 2.12 / 2.11 / 2.19 | 0.78 / 0.77 / 0.93 |
| The others' p99, ms | 5.47 / 4.38 / 4.58 | 3.54 / 3.50 / 4.51 | 4.45 / 4.13 / 4.83 | |

The maker changed 60,000 quotes a second with no failure, and the others' p99 did not rise. **Both thirds are missed.** Consensus and the log
writers are over half of a mass quote's cost: at this rate nearly every frame is a log entry of its own, whichever form it has. The bytes
are two events for each changed quote. A third needs the ladder event above or a shorter `OrderEvent`, and each breaks released readers. Nothing was changed.

## Protection across markets in parallel windows

A group's sums are the only state that its markets share, and they affect a result only when the protection fires. The first design
ended a [window](parallel-windows.md) after the command that fires it. That needs a rollback, because other workers may have run later
commands by then. So a window ends before the notional of its orders that can take reaches the smallest headroom of any group, and
that batch runs serially. One tight limit therefore shortens every window.

## Wrong guesses

- Listing a ladder with one tree search for each quote took 6 of the 10.7 µs of a requote. One traversal replaced it.
- The audit's first model of a ladder ignored that a new disconnect scope replaces quotes instead of moving them.

## Independent test (model-labelled)

Both finds need invalidated orders that await removal, which the differential histories rarely have. `RemovalBacklogTest` now draws such
histories, with fill-or-kill orders, liquidations, spared stops and restores. It fails without the first fix, and 300 seeds pass with both.

| Find | Fix |
| --- | --- |
| A mass quote reused quotes that a disconnect had invalidated, so acknowledged levels were then removed. If the new ladder reached such a quote, the engine used its freed record and threw an exception, which would stop every operator | The mass quote removes those quotes and places new ones |
| Book reads and `openOrderCount` showed orders that order queries reported as cancelled, and reads of the order history did not wait for them (P4) | They are indexed by market and by account, and removed in their market's turn. Reads treat them as voided. Firing now visits each side with an order; that cost is not measured |

On a running cluster, quotes were right in REST reads, the user stream, the history and a statement, and the freeze and a spared stop
survived a restart. The SDK of b9a7f895 followed the book and the account, and shows the new reason as `SBE_UNKNOWN`.

The audit now has a maker whose quotes trade and whose session cancels on disconnect. One run of 4 faults had 64 firings and 16 session cancels, and passed.
A control run whose exchange had twice the model's limit failed.

A mass quote took nothing from a batch's step budget. Six accounts removed 393,216 quotes with 3,072 empty ladders at once, which took
396 ms on a loaded machine, with no refusal. By calculation, 64 KiB of empty ladders could emit about 70 MB in one batch.
A mass quote that removes over 16 levels now takes them from a budget of 32,768 for each batch, and gets `LIMIT_EXCEEDED` past it.

| Changed test | Verdict |
| --- | --- |
| The audit's `check_order_ids` | As strict. The expected count comes from the commands sent, so one extra order fails it. A lost quote that would offset it changes a result's `value`, which is checked. The message no longer names the first extra id |
| The corrected model of a ladder | It follows the trading rules and the reference engine, and still requires equality. Its quotes never trade and its sessions do not cancel on disconnect, so the audit covers neither kind of invalidation |
| `OutageRunbookTest` | As strict: six exact prices instead of two, and the same comparison after the outage |
| `DifferentialTest`, `CollusionTest` | Only added seeds |
