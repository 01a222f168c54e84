# One missing price delays all markets' stops

State: open. It is fixed for stops, and for markets without open interest.

It was a documented limit, and a model tester showed it on real processes. After an outage of 7 s, a stop in a reported market fired only when the grace period of 30 s ended.

**Cause.** All triggers and liquidations waited while any market with open interest had an [outdated mark](../outage-prices.md). Each further outage restarted the period.

**Fix.** Rules version 6 does not pause triggers. A stop waits for its own market's mark, and for its account's others only if it adds to a position or is fill-or-kill.

**What remains.** The risk scan still pauses, so bankrupt accounts wait as long as the grace period spares solvent ones. Meanwhile a winner can lose its gain to an accomplice in another market's move.
[The proof](../outage-prices.md#rules-version-6) needs an input that can still change the outcome.

**A needless pause.** The scan also waited for a market that had only untriggered orders, and so was in nobody's equity. Under version 6 it does not.

**Cost.** The order of the first reports [decides which stop reaches a book first](r6-stale-01-report-order-changes-balances.md).

**Failed attempts.** The scan ran without the pause for a while, on provisional deficits and gains. That [was undone](r6-k04-stale-mark-liquidates-hedged-account.md). Its first version ended a gain hold between two reports. An account that lost in the first market then paid a haircut from its smaller gain in the second, which `ReportOrderPropertyTest` found at its first seed.
It also valued a stale long at its mark, which one outlying source had set to a fifth, and it fired a fill-or-kill stop that then lacked collateral. At seed 29 it liquidated a solvent account within the grace period, because it compared the credit with the margin instead of 0.

236e20ef also ended the pause for a market that was halted before the outage. That was undone: a reopening within the grace period can still save [a hedge](r6-k04-stale-mark-liquidates-hedged-account.md), and a liquidation is irreversible while the delay is bounded.

**Tests.** The three `missingPrice` tests of `StaleMarkScenarioTest`. Its `marketWithOnlyStopsDelaysNoLiquidationOrHaircut` failed before the second fix.
`missingPriceOfAnotherMarketDelaysNoLiquidationOrHaircut` is an expected failure.
