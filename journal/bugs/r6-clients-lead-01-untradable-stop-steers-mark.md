# A fired stop that may not trade steers the mark, and rejects quotes

State: fixed.

A model tester showed it on real processes. A stop-limit bid at 102 fired and rested, and its owner chose the state `reduce-only`. At an index of 100 the mark rose to 100.47, and another maker's quote was `POST_ONLY_WOULD_CROSS`.

**Cause.** That state spares stops, and only a match asks `RiskChecks.isMakerRestricted`. Samples and post-only checks ask `OpenOrders.canTrade`.

**Fix.** Under rules version 6, each batch removes a slice of the resting stops that a trading state forbids to trade, beginning with the batch that sets the state. `RestingStops` groups them so that the search reads one order of each group.

**Rejected.** Extending `canTrade` leaves the order in the feed. A state can also be relaxed again, and `LiveOrderIndex` caches the orders that it skipped.

**Cost.** One index entry for each resting stop. A batch removes at least 16, and the others count as orders until their turn.

**Tests.** `RestrictedStopScenarioTest`, whose first test failed before the fix.
