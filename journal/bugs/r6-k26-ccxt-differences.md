# CCXT misses rows, merges liquidations and overstates the maintenance margin

State: open.

**Found by** model testers, with CCXT.

**How it showed.** Its `paginate` option omits rows, its `watchOrders` merges all liquidations into one order, and its `maintenanceMargin` is too high beyond the first bracket.

**Cause.** CCXT continues with the next millisecond, although a page can end within one. Every forced fill has the order id 0. The margin's cause was not examined again.

**Not tried yet.** [new-history-03](new-history-03-ccxt-pagination-and-fees.md) explains why a page cannot simply end at a whole millisecond. Unique order ids belong with [the order history](r6-user-03-liquidation-missing-from-orders.md).

**Test.** `HistoryCallTest.losesNoRowOfAMillisecondBetweenTwoPages` and `OrderUpdateTest.givesEachLiquidationItsOwnOrderId`, which are expected to fail. The margin has none.
