# One missing price delays all markets' stops

State: open. It is fixed for stops, for markets without open interest, and for marks that were frozen before the outage.

It was a documented limit, and a model tester showed it on real processes. After an outage of 7 s, a stop in a reported market fired only when the grace period of 30 s ended.

**Cause.** All triggers and liquidations waited while any market with open interest had an [outdated mark](../outage-prices.md). Each further outage restarted the period.

**Fix.** Rules version 6 does not pause triggers. A stop waits for its own market's mark, and for its account's others only if it adds to a position or is fill-or-kill.

**What remains.** The risk scan still pauses, so bankrupt accounts wait as long as the grace period spares solvent ones. Meanwhile a winner can lose its gain to an accomplice in another market's move.
[The proof](../outage-prices.md#rules-version-6) needs an input that can still change the outcome.

**Two needless pauses.** The scan also waited for a market that had only untriggered orders, and for one that was halted, cancel-only or post-only before the outage. Under version 6 it waits for neither.
The first is in nobody's equity, and the second would have the same mark without the outage. So a hedge with such a frozen side is [as exposed as at any other time](r6-k04-stale-mark-liquidates-hedged-account.md), where a reopening within 30 s had saved it.
A market that is halted after the outage still pauses the scan. The outage made its mark old, and a reopening can replace it, so a haircut at that mark could be for a deficit that never existed.

**Cost.** The order of the first reports [decides which stop reaches a book first](r6-stale-01-report-order-changes-balances.md).

**Failed attempts.** The scan ran without the pause for a while, on provisional deficits and gains. That [was undone](r6-k04-stale-mark-liquidates-hedged-account.md). Its first version ended a gain hold between two reports. An account that lost in the first market then paid a haircut from its smaller gain in the second, which `ReportOrderPropertyTest` found at its first seed.
It also valued a stale long at its mark, which one outlying source had set to a fifth, and it fired a fill-or-kill stop that then lacked collateral. At seed 29 it liquidated a solvent account within the grace period, because it compared the credit with the margin instead of 0.

**Tests.** The three `missingPrice` tests of `StaleMarkScenarioTest`. Its `markThatWasFrozenBeforeTheOutageDelaysNoLiquidationOrHaircut` and `marketWithOnlyStopsDelaysNoLiquidationOrHaircut` failed before the second fix.
`missingPriceOfAnotherMarketDelaysNoLiquidationOrHaircut` is an expected failure.
