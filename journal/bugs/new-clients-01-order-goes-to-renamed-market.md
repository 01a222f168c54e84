# new-clients-01: a REST order goes to the wrong market after its symbol has moved

State: fixed. It remained under rules versions 2 and 3, under which the web API now refuses orders; see [links to old releases](../old-release-links.md).

Under rules versions 2 and 3 an order still goes to the renamed market until the catalog's next read, as the expected failure
`MarketChangeTest.placesAnOrderInTheMarketThatNowHasTheSymbolUnderRulesVersion3` shows.

Found by an independent model tester, on real processes.

**How it shows.** `SetMarket` renamed a market, and listed another with the old symbol. A later REST order for that symbol was confirmed,
and rested in the renamed market.

**Cause.** `MarketCatalog` assumes that a symbol keeps its market, and does not read the markets again for a cached symbol. The error lasts
until another call at that gateway reads them.

**Fix.** Under rules version 4 a symbol is fixed at listing, like the tick and the lot, and a new one must differ from the others in any case. That
makes the cache right by construction, and with it those of the SDK's users, of CCXT and of open streams; a rename also relabelled the market's history.
For the older rules, which cannot change, each catalog reads the markets once a second, and prefers a symbol in the same case.

A read of the markets before each order was rejected: it adds two round trips to every web order, and makes orders depend on the read budget of the
observer's key, which anonymous calls share.

**Cost.** A symbol can no longer get another tick or lot, and a delisted market's id cannot serve another symbol; list the new market under a new
symbol. Two small reads a second for each gateway. Until the upgrade to version 4, a rename can still misdirect orders until the next of those reads.

**Test.** `ParameterChangeScenarioTest.symbolKeepsItsMarket` for the rules. `MarketChangeTest.placesAnOrderInTheMarketThatNowHasTheSymbol` for the older
rules; it now waits for the periodic read. `prefersTheSymbolInTheSameCase` is beside it. The tester's script stops at the refused rename under version 4.
A copy that first goes back to version 3 found the order in the right market, 2 s after the rename.
