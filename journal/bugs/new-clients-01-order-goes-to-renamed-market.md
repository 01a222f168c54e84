# new-clients-01: a REST order goes to the wrong market after its symbol has moved

State: open.

Found by an independent model tester, on real processes.

**How it shows.** `SetMarket` renamed a market, and listed another with the old symbol. A later REST order for that symbol was confirmed,
and rested in the renamed market.

**Cause.** `MarketCatalog` assumes that a symbol keeps its market, and does not read the markets again for a cached symbol. The error lasts
until another call at that gateway reads them.

**Fix.** No fix has been tried yet.

**Test.** `MarketChangeTest.placesAnOrderInTheMarketThatNowHasTheSymbol` is an expected failure.
