# One missing price delays all markets' stops

State: open.

It was a documented limit, and a model tester showed it on real processes. After an outage of 7 s, a stop in a reported market fired only when the grace period of 30 s ended.

**Cause.** All triggers and liquidations wait while any market with open interest has an [outdated mark](../outage-prices.md). Each further outage restarts the period.

**What a fix needs.** No fix was built. Only the accounts that hold an outdated market may wait.

**Test.** `OpenRuleBugScenarioTest.missingPriceOfAnotherMarketDelaysNoStop`, an expected failure.
