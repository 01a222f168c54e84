# A change of the margin mode is rejected for orders that are already cancelled

State: fixed.

A model tester showed it on real processes. After a mass cancel of 12,000 orders, no order was listed, but `marginType` failed with `ORDERS_OPEN`. Lowering an isolated leverage had the same check.

## Cause

Each order's account is fixed, so the mode cannot change while a voided order awaits its removal.

## Fix

Under rules version 6, both commands first remove the holder's orders in that market, if all are cancelled and it has no position there.
Changing the mode with the orders in place was rejected: a holder would have voided orders of two accounts on one side, which rules version 5 cannot index after a return.

## Cost

The removals use the batch's 32,768 extra ones. With more cancelled orders than that the command is still `ORDERS_OPEN`, and each repeat removes as many again. That is the open rest of kb08.

## Test

`CancelledOrderTest.marginSettingsChangeDirectlyAfterAMassCancel`.
