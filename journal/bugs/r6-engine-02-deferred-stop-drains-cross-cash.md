# A stop that cannot trade drains cross cash into an isolated position

State: fixed.

A model tester showed it on real processes. An isolated long with 1,000 of margin had a take-profit and a stop-loss, neither reduce-only, and the book had no bid.
Each price report retried the stop, and each retry moved cross cash into the position. It was never liquidated, and had lost 3,800 when the run ended.

## Cause

There were two. The entry checks made the top-up final before the order executed, and a deferral emits no event, so no release followed.
And a release never went below the position's initial margin at the mark. So any order's cash stayed as far as the position had lost, also after a plain cancel.

## Fix

Under rules version 6:

- An order that cannot rest gets its top-up only if a dry run finds a fill, and [later](r6-rules-03-stop-drains-cross-cash-beside-an-order.md) only one that opens lots.
- Each setting counts its top-ups as `orderMargin`. That part returns down to the maintenance margin once no order needs it. A fill that opens lots first takes from it what the position's initial margin needs.

A return to version 5 drops `orderMargin`. Orders from before version 6 have none, so their cash returns by the old rule.

**Rejected.** Undoing only the stop's top-up leaves the second cause, and with it the same drain through fills of one lot. Releasing all cash down to the maintenance margin would let a trader open a position with half of the initial margin.

## Cost

One field in each margin setting, and a dry run for an isolated order that needs a top-up and cannot rest.
While an order is open its cash still backs the position, and what the maintenance margin needs of it cannot return.
A cancel can now leave a losing position at its maintenance margin, where the order's cash used to stay and protect it.

## Tests

`IsolatedCashTest`: `stopWithoutAFillMovesNoCash`, `cancelledOrderLeavesOnlyTheMaintenanceMarginInALosingPosition` and the seeded `randomOrdersLeaveNoCashInThePosition` failed before the fix.
