# One missing price delays all markets' stops

State: fixed.

It was a documented limit, and a model tester showed it on real processes. After an outage of 7 s, a stop in a reported market fired only when the grace period of 30 s ended.

**Cause.** All triggers and liquidations waited while any market with open interest had an [outdated mark](../outage-prices.md). Each further outage restarted the period.

**Fix.** Rules version 6 has no such pause. The scan uses the rule of [stale marks](r6-k04-stale-mark-liquidates-hedged-account.md). A stop waits for its own market's mark, and for its account's others only if it adds to a position or is fill-or-kill.

**Cost.** The order of the first reports decides which stop or liquidation reaches a book first, and how winners share a haircut. It changes no loss and no bankruptcy otherwise.

**Failed attempts.** The first version ended a gain hold between two reports. An account that lost in the first market then paid a haircut from its smaller gain in the second, which `ReportOrderPropertyTest` found at its first seed.
It also valued a stale long at its mark, which one outlying source had set to a fifth, and it fired a fill-or-kill stop that then lacked collateral. At seed 29 it liquidated a solvent account within the grace period, because it compared the credit with the margin instead of 0.

**Tests.** The three `missingPrice` tests of `StaleMarkScenarioTest`, and `ReportOrderPropertyTest.orderOfReportsCausesNoBankruptcyAndChangesNoLoss`.
