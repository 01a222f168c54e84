# An unconfirmed clock step blocks the book

State: open.

It was a documented limit, and a model tester showed it on real processes. All operators' clocks stepped past the expiry of a bid, and a crossing GTC sell was cancelled unfilled.

**Cause.** An order that has expired only by the later time can neither trade nor be removed, and no order may rest across it.

**What a fix needs.** No fix was built. Cancelling such an order frees the book, but lets wrong clocks cancel orders again, which was [kb09](kb09-wrong-clocks-cancel-orders.md). Otherwise it must leave the book and return with its priority.

**Test.** `OpenRuleBugScenarioTest.orderTradesOrRestsDuringAnUnconfirmedClockStep`, an expected failure.
