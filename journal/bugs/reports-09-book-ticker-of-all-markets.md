# reports-09: `v1/ticker/bookTicker` needs a symbol

State: fixed.

Found by an independent model tester.

**How it showed.** CCXT's `fetchBidsAsks` failed with -1102 for two markets or more.

**Cause.** The call had no form for all markets, although it was charged as one.

**Fix.** Without `symbol` it reads the best level of each market. Concurrent calls share the reads.

**Cost.** One read for each market.

**Test.** `ClientCompatibilityTest.listsTheBestPricesOfAllMarkets`.
