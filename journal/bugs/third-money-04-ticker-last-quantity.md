# third-money-04: the ticker's `lastQty` is 0 after a restart

State: fixed.

Found by an independent model tester.

**How it showed.** After a restart of the exchange, the ticker had the volume 0.5 and `lastQty` 0, until the next trade.

**Cause.** The volume comes from the archive's candles, which have no last quantity. After a gap in the feed of fills, the value was likewise that of an older trade.

**Fix.** The field is left out until the feed brings a trade after the gap.

**Cost.** None.

**Test.** `TickerTest.leavesOutTheLastQuantityUntilTheFeedHasBroughtATrade`.
