# One budget for a batch's outputs

## The problem

A fill that closed a position removed its 32 reduce-only orders and 32 tied stops in the same match step, outside every budget. In the engine alone, a model's probe closed 131,072 prepared positions with 10 kB of input and got 1,043 MB of output.
With 137,216 positions and 21 kB, the default heap of 2 GB ran out. The batch is in the log, so every operator would fail on it, and again at each replay. By calculation, 68 owner keys can prepare that state.

## Every source of work in one batch

| Source | Grew with | Now |
| --- | --- | --- |
| Trimming of makers and of a liquidation's counterparties | 64 removals for each step | Left to slices once the budget is spent |
| Trimming of the taker's own position | The input: at most 258 removals for an order | The same, because the result describes the order after it |
| Steps of reduce-only orders | 131,072 for a batch, because they shared their count with the other orders | A count of their own, and 32,768 |
| Other steps, self-trade prevention, dry runs, lapsed makers | The step budgets, and 16 for each order | The same |
| Releases of isolated cash after a mass cancel or a timer | One output for each isolated market: 2,048 for a command of 11 bytes, and no limit for timers with one deadline | 16 for each command, and the rest in slices once the budget is spent |
| Administration commands for all markets | 2,048 outputs for a command | A count of their own, then `LIMIT_EXCEEDED` |
| The risk scan | Its budget, times 64 removals for each step | The slice ends once the output budget is spent |
| A mass quote | The input: at most 128 removals | The same. Version 5 refused these beyond a budget, which let strangers block a withdrawal of quotes |
| A change of a listen key | The input: one output for each of at most 256 sessions | The same |
| Deleting a listen key | The input: one output for each of the key's at most 256 sessions, or 12 for each byte of a creation and a deletion | The same |
| The loss of a gateway, a revoked key | One output for each session | The same, and a term of the bound |
| Voiding, by a mass cancel or a timer | No output, but time for each position with orders | **The same**: see below |

## Options

| Option | Result |
| --- | --- |
| Charge the removals to the taker | The 16 free steps remain, and a maker's stops could end a stranger's order |
| Refuse commands once the budget is spent | One rule for every source, but strangers could block a close |
| Carry the rest of the inputs into the next batch | Also one rule, and refuses nothing. But the exchange would still stand still for the whole work, and the gateways, the archive and the timers assume that an input is answered in its own batch. Not built |
| Trim a position before its next fill | Two maker orders, one that closes and one that opens, force all 64 removals again |
| One order id in each position, up to which its orders have lapsed | The first proposal, and wrong twice. A partial close still removes 31 orders. And a reduce-only stop that is older than the close, but fires after the position has reopened, would rest with a lapsed id |
| Always trim in slices | Every ordinary take-profit would outlive its position in the feed |
| **Trim at once within the budget, and else in slices** | Chosen. Resting orders lapse by priority, and tied ones by id. Both limits are in a table of their own, so a position does not grow, and a calm exchange pays one test of an empty index for a reduce-only maker |

A lapsed order counts as expired and not as cancelled. So reads and the feed agree until its removal, and no query changed.

The unit is an output and not a byte, because a later schema changes the bytes of a message before they are downgraded. The budget can be logged, so that the random histories of the differential test reach the deferred paths with a budget of 1. The leader always leaves the default.

A state from rules version 6 needs no conversion: it has no waiting position, and the limits of its orders are the same. Until the rules are raised, the attack still works.

## Figures

The same probe, in the engine alone, on four shared cores. These are single runs; the output is deterministic.

| Prepared positions | Rules 6 | Rules 7 | Slices afterwards, and the longest |
| --- | --- | --- | --- |
| 49,152 | 391 MB, 2.4 s | 15 MB, 0.18 s | 10,984; 5 ms |
| 137,216 | `OutOfMemoryError` | 18 MB, 0.20 s | 13,878; 10 ms |

Under rules 7 the smaller step budget ends the later sweeps after 16 steps, so about 33,000 and 42,000 positions close.

## A second bug

The step charges were cleared before the triggers and before the scan, but not after it. So the stops that the scan fired spent the budget of the next batch, in both engines. No snapshot has the charges, so an operator that restored between the two batches would have computed another result.
Version 7 clears them (`stopsThatTheScanFiresSpendNoStepsOfTheNextBatch`). Version 6 keeps the fault, because its logs must replay.

## What is left

- **Voiding has no bound in time.** A mass cancel of all markets, or a timer, takes two tree insertions for each side with orders, up to 4,096 sides for an account. It cannot wait for a slice, because the orders must not trade. An order id for each account would make it constant, but margin sums and reads would all have to respect it.
  The timers of 4,000 accounts with both sides of 160 markets took 0.53 to 0.63 s in one batch. That uses no heap, and each side needs a new order for the next time.
- The asserted bound is loose: 3 million outputs for the largest batch. Empty mass quotes can reach about a third of that.

## Independent test (model-labelled)

A model that wrote none of this read each place that emits an output, and found no input that reaches the asserted bound. The table lacked one source, the notices of deleted listen keys. They need no new preparation, and `ListenKeyScenarioTest` now checks them against the bound.

On real processes it prepared 1,200 positions, each with 32 reduce-only orders and 32 tied stops: once under rules version 6 before a raise, and once under version 7. A taker closed and reopened each, and bid for the old orders of every fourth.
Both times every position ended at its reopened size with no order, also after all operators were killed and restarted. The slices had ended before each kill, so only the restored twins of the differential test cover a restart during them.
