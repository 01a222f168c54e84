# new-clients-07: `DELETE allOpenOrders` overtakes an earlier batch that names a new market

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** A connection pipelined `batchOrders` for an old and a newly listed market, and then a cancel of all orders in the old
one. Both succeeded, and the order in the old market stayed open, in 5 of 5 attempts.

**Cause.** The batch resolved its symbols after the call counted as started, so later calls were submitted while it read the markets.

**Fix.** The fix of [clients-09](clients-09-call-order.md) covers it, at no further cost: each call takes its position in the connection's
order when it arrives, and submits in that order. The tester's reproduction now leaves no order in any of its 5 attempts.

**Test.** `MarketChangeTest.cancelsTheOrdersOfAnEarlierBatchThatNamesANewMarket`. It was written after the fix, and has not run without it.
