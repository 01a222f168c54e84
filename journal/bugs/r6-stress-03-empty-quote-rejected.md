# Another maker's cancels make an empty mass quote fail

State: fixed.

A model tester showed it on real processes. One maker emptied 256 full ladders. Another maker's empty mass quote in the same batch was `LIMIT_EXCEEDED`, and its quotes traded.

## Cause

All mass quotes of a batch shared a budget of 32,768 removals, first come first served.

## Fix

Rules version 6 has no such budget. The length of a batch bounds the work: 64 KiB hold under 3,000 mass quotes, and each removes at most 128 quotes.

**Rejected.** Invalidating the quotes beyond the budget leaves work for later batches, which no command of a parallel window may do.

## The other budgets that a batch shares

| Budget | Could it defeat a command that reduces risk? | Now |
| --- | --- | --- |
| 16,384 match steps | Yes. Eight accounts could cut a closing order to 16 steps, or make a FOK one fail | A reduce-only order has a limit of 131,072, which the other orders of a batch cannot reach |
| 512 for triggers and retries | Yes | See [the delayed stops](r6-engine-05-deferred-stops-delay-other-stops.md) |
| 16 removals | Yes, because cancelled orders hold things until their removal | See [isolated margin](r6-engine-04-mass-cancel-keeps-isolated-margin.md), [replacements](r6-engine-lead-04-cancelled-order-evicts-replacement.md) and [the margin mode](r6-reports-04-margin-mode-rejected-after-mass-cancel.md) |
| 32,768 extra removals | Yes, for a limit order that must rest across that many voided orders | Open as [kb08](kb08-orders-after-mass-cancel.md) |
| 1,024 moves of trailing stops | A stop can miss an extreme | Unchanged |
| 256 deferred releases, the scan's slice, forgetting closed orders | No, they only delay | Unchanged |

The match steps keep a limit, because a batch without one could emit enough events to exhaust every operator's heap at each replay.
So over 131,072 steps of other reduce-only orders in one batch, which takes over 50 accounts, still cut an order to 16 steps. It then ends with `MATCH_LIMIT`.

## Cost

By calculation, one batch can now remove about 360,000 quotes, and take 131,072 charged steps. Each is about 50 MB of events.

## Test

The seeded `SharedBudgetTest.reducingCommandsDoNotDependOnOtherAccounts` compares a trader's results with and without other accounts that spend both budgets. It failed before the fix.

The tester's script called its set-up failed unless the last of 12 attempts had both frames in one batch. A copy accepts any such attempt, and still fails on any rejection.
