# With a stale index, an isolated order is rejected whatever the cash

State: open.

A model tester showed it on real processes. An account with 1,000,000 sent an isolated buy worth 100, and got `INSUFFICIENT_MARGIN`. The same cross order rested.

**Cause.** `IsolatedMargin.beginTopUp` moves the leveraged margin, but the fill check needs the whole notional while the index is stale.

**What a fix needs.** No fix was built. The top-up and the release must both count the orders' whole notional, and a release must follow the next price. Otherwise that cash stays exposed to the position's loss.

**Test.** `OpenRuleBugScenarioTest.isolatedOrderRestsAtAStaleIndex`, an expected failure.
