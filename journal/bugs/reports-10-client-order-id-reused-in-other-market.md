# reports-10: `GET v1/order` misses an order whose client order id another market has reused

State: fixed.

Found by an independent model tester, on real processes. It is the same bug as
[ledger-11](ledger-11-client-order-id-reused-in-other-market.md), which has the cause, the fix and its cost.

**Test.** `HistoryCallTest.findsAnOrderWhoseClientOrderIdAnotherMarketHasReused` and `findsAClosedOrderWhoseClientOrderIdIsOpenInAnotherMarket`.
