# reports-06: public trades and candles disagree on deleveraging

State: fixed.

Found by an independent model tester, on real processes.

**How it shows.** After a deleveraging, `trades`, `aggTrades` and `@aggTrade` showed an ordinary trade at a price at which the book never
traded. The candles and the ticker omitted it.

**Cause.** `HistoryWriter` and `Tickers` skip `FillKind.DELEVERAGE`. `MarketHistoryEndpoints` and `MarketStream` neither skip nor mark it.

**Fix.** `trades`, `historicalTrades`, `aggTrades`, `@trade` and `@aggTrade` omit deleveraging. The archive applies a query's `kindMask` to trades,
so `limit` counts only book trades; the gateway filters too, because an older archive ignores the mask. Omitting was preferred to a marker, which
existing clients would not read. The binary protocol, `forceOrders` and `userTrades` still have these trades.

**Cost.** The ids of public web trades are no longer consecutive.

**Test.** `HistoryCallTest.omitsOrMarksDeleveragingInPublicTrades` and `StreamDeliveryTest.omitsDeleveragingFromTheTrades`.
