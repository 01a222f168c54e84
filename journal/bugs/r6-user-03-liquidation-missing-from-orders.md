# The order history omits liquidations

State: open.

**Found by** a model tester, on real processes.

**How it showed.** After a liquidation, `fetchOrders` had only the opening order, and `userTrades?orderId=0` returned all fills. By its source, freqtrade then keeps the trade open.

**Cause.** A forced fill has no order, and has the order id 0.

**Not tried yet.** A forced fill needs an order id from its market and trade id, and `allOrders` must merge these fills into its pages.

**Test.** `HistoryCallTest.listsALiquidationAmongTheOrders`, which is expected to fail.
