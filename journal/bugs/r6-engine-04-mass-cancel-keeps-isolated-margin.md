# A mass cancel leaves the margin of isolated orders in the position

State: fixed.

A model tester showed it on real processes. Behind another maker's 30,000 removals, an acknowledged mass cancel left 3,000 of order margin in an isolated position. A withdrawal failed, and a gap then cost 3,000 instead of 1,000.

## Cause

A release followed only an order event or a fill. A mass cancel emits no event, and the removals of isolated accounts come last in their market.
Dead-man switches, both scopes of cancel-on-disconnect and the kill switch had the same fault.

## Fix

Under rules version 6, the two places that end orders without an event, `VoidedOrders` and `OwnedOrders`, mark the isolated account. A release now also follows the timers and each input, so it precedes the batch's commands and prices.
A release leaves out invalidated orders. An expired order is open until its removal, in reads too, and keeps its margin until then.

## Cost

One check for marked accounts after each input.

## Tests

`IsolatedCashTest.orderMarginReturnsBeforeTheOrderIsRemoved` failed before the fix for all four ways without an event, and so did `timerReturnsOrderMarginBeforeTheCommandsOfItsBatch`.
