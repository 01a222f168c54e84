# A mark from before an outage liquidates a hedged account

State: open.

It was a documented limit, and a model tester showed it on real processes. After an outage of 7 s two markets fell by 15%, and only one was reported. The hedge was closed at the old mark, and the equity fell from 20.98 to 5.98.

**Cause.** After the [grace period](../outage-prices.md) of 30 s no mark counts as outdated.

**What a fix needs.** No fix was built. Decisions that depend on such a mark must wait for its price. The gain hold must then cover the deficits that can grow meanwhile.

**Test.** `OpenRuleBugScenarioTest.markFromBeforeAnOutageLiquidatesNoHedgedAccount`, an expected failure.
