# A gap's winner shifts its haircut to the other winners by one trade

State: fixed. [The profit from both sides of a gap](kb03-both-sides-of-a-gap.md) remains.

A model found it in a review of that profit's bound, and a scenario test showed it. Two winners gained 4,000 each. One passed its gain to an accomplice by a trade away from the mark, and the other paid the whole haircut of 1,000.

**Cause.** The gap's own gains were used up before any gain from a trade price paid.

**Fix.** Gains from trade prices [pay together with the gap's gains](../../docs/trading-rules.md#who-pays-a-shortfall), in proportion, up to the amount that the gap's winners have lost by trade prices.
Cutting all of them together was rejected: every gap would then cut the makers of other markets, which `gainsThatAreRealizedBeforeTheScanKeepTheirMarkets` forbids.

**Cost.** The engine cannot tell who received a passed gain. If a winner loses to slippage, fees or an earlier haircut during the hold, every gain from a trade price in that hold bears a part of its share. The snapshot has two more totals.

**Test.** `HaircutOrderScenarioTest.winnerCannotShiftItsHaircutToAnotherWinnerByATrade`, with a whole and a partial transfer, and through an isolated position.
