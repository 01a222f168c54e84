# A fired stop that may not trade steers the mark, and rejects quotes

State: open.

A model tester showed it on real processes. A stop-limit bid at 102 fired and rested, and its owner chose the state `reduce-only`. At an index of 100 the mark rose to 100.47, and another maker's quote was `POST_ONLY_WOULD_CROSS`.

**Cause.** That state spares stops, and only a match asks `RiskChecks.isMakerRestricted`. Samples and post-only checks ask `OpenOrders.canTrade`.

**What a fix needs.** No fix was built. A stricter state must void the fired stops that it forbids, in bounded slices. Extending `canTrade` is not enough: a state can be relaxed again, and `LiveOrderIndex` caches the orders that it skipped.

**Test.** `OpenRuleBugScenarioTest.firedStopThatMayNotTradeRejectsNoPostOnlyOrder`, an expected failure.
