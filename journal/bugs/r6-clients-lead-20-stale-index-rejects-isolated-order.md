# With a stale index, an isolated order is rejected whatever the cash

State: open. The reported case is fixed.

A model tester showed it on real processes. An account with 1,000,000 sent an isolated buy worth 100, and got `INSUFFICIENT_MARGIN`. The same cross order rested.

**Cause.** `IsolatedMargin.beginTopUp` moved the leveraged margin, but the fill check needs the whole notional while the index is stale.

**Fix.** Under rules version 6, an order that is accepted at a stale index takes the whole notional of the position that it would give. The setting's `collateralPriority` tells those orders from earlier ones.
What no fill has used returns directly before the next price.
The first fix returned only that of 4,096 accounts before the price, so a gap could take that of the others. Now only 4,096 accounts can have such collateral, and the price releases them all.

**Rejected.** Counting all open orders lets one small order keep the margin of a cancelled one. A release after the price lets an order of one lot expose the position's whole notional to the gap.
A release without a bound makes one batch as long as traders like. Delaying the price delays liquidations, and cannot apply to a price that the administrator sets.

**Cost.** One field in each margin setting. While 4,096 accounts have such collateral, another account's isolated order that can rest and needs a top-up at a stale index is `LIMIT_EXCEEDED`.
So is that of an owner that has 256 such accounts, with its sub-accounts. Closing orders, orders that cannot rest, cross orders and live markets are not affected.

**Tests.** `IsolatedCashTest`: `isolatedOrderRestsAtAStaleIndex`, `isolatedOrdersTradeAtAStaleIndexAndReturnTheirCollateralAtTheNextPrice` and `gapTakesNoCollateralOfAnOrderThatHasNotFilled`.
`CollateralReleaseBudgetTest.gapTakesNoUnusedCollateralOfAnyNumberOfAccounts` covers the limit, in the engine alone. The reference model has the same rule, but no test reaches its limit of 4,096.

**One owner.** A model tester filled the limit as one owner, with 64 sub-accounts in 64 stale markets and 6,400 USDT of bids. Another trader's isolated bid was then refused.
Now one owner can have 256. Both tests of `OwnerCollateralLimitTest` failed before, and they compare the engines and a restored one.

**Open.** 16 owners together can still fill the limit until the next price, and one person can be many owners. The options under "Rejected" are the only ones known that remove the shared limit.
Accepting a further order with only its leveraged margin fails on paper: it would rest, and the fill check would cancel it at its first match.
`CollateralReleaseBudgetTest.otherAccountsRefuseNoIsolatedOrder` is an expected failure.
