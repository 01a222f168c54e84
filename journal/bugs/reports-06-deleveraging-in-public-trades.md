# reports-06: public trades and candles disagree on deleveraging

State: open.

Found by an independent model tester, on real processes.

**How it shows.** After a deleveraging, `trades`, `aggTrades` and `@aggTrade` showed an ordinary trade at a price at which the book never
traded. The candles and the ticker omitted it.

**Cause.** `HistoryWriter` and `Tickers` skip `FillKind.DELEVERAGE`. `MarketHistoryEndpoints` and `MarketStream` neither skip nor mark it.

**Fix.** No fix has been tried yet.

**Test.** `HistoryCallTest.omitsOrMarksDeleveragingInPublicTrades` is an expected failure. It covers `v1/trades`.
