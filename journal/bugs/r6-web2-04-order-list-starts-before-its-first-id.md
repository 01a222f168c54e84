# `allOrders` from an `orderId` starts with an earlier liquidation

State: open if `orderId` is the previous order's id plus 1, and otherwise fixed.

**Found by** a model tester. It was a regression of listing liquidations as orders.

**How it showed.** After order 478, a liquidation and order 481, `orderId=481&limit=1` returned the liquidation. A client that continued from the highest id plus 1 got it in every reply.

**Cause.** The list had every forced fill since the order before `orderId`, to serve the cursor "last id plus 1".

**Fix.** If `orderId` names an order and cannot be such a cursor, the list starts at that order.

**Open.** `orderId=479` still starts with the liquidation, also if 479 is the next order, as in the tester's script on an idle exchange. That call is the same for a client that has not seen it, which would otherwise never get it. The manual says to continue from the last row's id, also a negative one.

**Considered, and not built.** If each forced fill used up an order id, no order after a liquidation could have the previous order's id plus 1. That changes the ids that parallel windows reserve, and leaves the case of a liquidation in the previous order's millisecond.

Starting at the named order would pass the test, but a client that polled before the liquidation would then never get it. Listing the liquidation after that order only moves the problem to the next id. An extra row is the smaller error.

**Test.** The cases with `orderId=40` of `HistoryCallTest.mergesForcedOrdersIntoEveryPage`. `startsAtAnOrderWhoseIdFollowsThePreviousOrdersId` is expected to fail.
