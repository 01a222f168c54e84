# ledger-11: `GET v1/order` misses an order whose client order id another market has reused

State: open.

Found twice by independent model testers, on real processes; the second report is reports-10.

**How it shows.** A lookup by symbol and client order id was error -2013 for a filled order, once the account had used the id again in
another market. `lucerna history orders` found the order.

**Cause.** `HistoryWindow.findClosedOrder` reads the latest order with that id in any market, and `OrderEndpoints` applies the symbol
afterwards.

**Fix.** No fix has been tried yet.

**Test.** `HistoryCallTest.findsAnOrderWhoseClientOrderIdAnotherMarketHasReused` is an expected failure.
