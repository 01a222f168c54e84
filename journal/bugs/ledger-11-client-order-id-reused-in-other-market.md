# ledger-11: `GET v1/order` misses an order whose client order id another market has reused

State: fixed.

Found twice by independent model testers, on real processes; the second report is reports-10.

**How it shows.** A lookup by symbol and client order id was error -2013 for a filled order, once the account had used the id again in
another market. `lucerna history orders` found the order.

**Cause.** `HistoryWindow.findClosedOrder` reads the latest order with that id in any market, and `OrderEndpoints` applies the symbol
afterwards.

**Fix.** The lookup passes the market to the archive, and reads pages until an order passes the call's filter. That covers three more cases: the
engine still knows the other market's order, an ordinary order has reused an algo order's id, and the first page is empty.

**Cost.** A lookup by a client order id that the engine knows in another market now reads the archive, and is -1008 while none is current.

**Test.** `HistoryCallTest.findsAnOrderWhoseClientOrderIdAnotherMarketHasReused`, `findsAClosedOrderWhoseClientOrderIdIsOpenInAnotherMarket`
and `findsAnOrderAfterAnEmptyPage`.
