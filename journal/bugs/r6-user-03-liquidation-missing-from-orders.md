# The order history omits liquidations

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After a liquidation, `fetchOrders` had only the opening order, and `userTrades?orderId=0` returned all fills. By its source, freqtrade then keeps the trade open.

**Cause.** A forced fill has no order in the engine, and had the order id 0.

**Fix.** `ForcedOrderId` derives a negative order id from the market and the trade id. The stream and all lists use it, `v1/order` and `v1/userTrades` find it, and `v1/allOrders` merges these orders into its pages by time, also from a first id.

**Rejected.** A large positive id would make a client that continues from the highest id skip all later orders.

**Cost.** One more archive read for `v1/allOrders`, and three with a first id. A program that tested for the id 0 must test for a negative one.

**Test.** `HistoryCallTest.listsALiquidationAmongTheOrders`, `mergesForcedOrdersIntoEveryPage`, `findsAForcedOrderAndItsFillByItsId`, and `OrderUpdateTest.givesEachLiquidationItsOwnOrderId`.
