# new-clients-02: `v3/positionRisk` uses outdated margin tiers

State: fixed.

Found by an independent model tester, on real processes.

**How it shows.** After a change of tiers from 2x to 20x, the call gave a leverage of 2 and a liquidation price of 23.37, where 41.05 was
true. `v2/positionRisk` was right.

**Cause.** For version 3, `BalanceEndpoints.readAccount` loads only markets that are not cached, and combines their cached tiers with the
engine's current margin. `v3/account` shares that code.

**Fix.** Both versions read the markets for each call, unless the reply has no position. Every other use of the cache was checked: it reads only the
symbol, the tick, the lot and the highest price, which are fixed at listing.

**Cost.** One more read, which concurrent calls share.

**Test.** `MarketChangeTest.reportsPositionRiskWithTheCurrentMarginTiers`.
