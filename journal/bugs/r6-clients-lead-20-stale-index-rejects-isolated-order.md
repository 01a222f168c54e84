# With a stale index, an isolated order is rejected whatever the cash

State: open. The reported case is fixed.

A model tester showed it on real processes. An account with 1,000,000 sent an isolated buy worth 100, and got `INSUFFICIENT_MARGIN`. The same cross order rested.

**Cause.** `IsolatedMargin.beginTopUp` moved the leveraged margin, but the fill check needs the whole notional while the index is stale.

**Fix.** Under rules version 6, an order that is accepted at a stale index takes the whole notional of the position that it would give. The setting's `collateralPriority` tells those orders from earlier ones.
What no fill has used returns directly before the next price.

**Rejected.** Counting all open orders lets one small order keep the margin of a cancelled one. A release after the price lets an order of one lot expose the position's whole notional to the gap.

**Cost.** One field in each margin setting. A batch returns the collateral of 4,096 accounts before its prices, and that of any more after them.

**Tests.** `IsolatedCashTest`: `isolatedOrderRestsAtAStaleIndex`, `isolatedOrdersTradeAtAStaleIndexAndReturnTheirCollateralAtTheNextPrice` and `gapTakesNoCollateralOfAnOrderThatHasNotFilled`.
`CollateralReleaseBudgetTest.gapTakesNoUnusedCollateralOfAnyNumberOfAccounts` is an expected failure for the 4,097th account.
