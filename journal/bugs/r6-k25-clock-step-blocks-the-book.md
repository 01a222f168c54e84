# An unconfirmed clock step blocks the book

State: fixed.

It was a documented limit, and a model tester showed it on real processes. All operators' clocks stepped past the expiry of a bid, and a crossing GTC sell was cancelled unfilled.

**Cause.** An order that has expired only by the later time can neither trade nor be removed, and no order may rest across it.

**Fix.** Under rules version 6, an order first trades with all that it can. If its remainder would then rest across withheld orders, it removes those as expired. A quote does the same.

**Rejected.** Cancelling every withheld order lets wrong clocks empty the book, which was [kb09](kb09-wrong-clocks-cancel-orders.md). Returning an order after the step would cross the order that rests in its place.

**Cost.** Wrong clocks can end an order early, but only one whose price another order has reached. A withheld order is still no liquidity for a stop, because it may have expired.

**Tests.** `ClockScenarioTest`: `orderTradesOrRestsDuringAnUnconfirmedClockStep` failed before the fix. `quoteRestsDuringAnUnconfirmedClockStep` and `wrongClocksCancelNoOrderThatIsNotInTheWayOfARestingOne` are new.
`orderThatExpiredDuringASuspensionDoesNotTrade` asserted the `MATCH_LIMIT`; its sell is now immediate-or-cancel.
