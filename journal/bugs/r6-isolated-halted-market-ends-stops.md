# A halted market ends an account's isolated stops in other markets

State: fixed.

A model tester showed it on real processes. An account with 1,000,000 held a cross position worth 100 in a halted market. Its isolated order elsewhere was `INSUFFICIENT_MARGIN`, and its isolated stop ended for good. A stale index ended the stop too.

## Cause

A top-up had the checks of a withdrawal, which a halted position forbids. And a stop that lacks margin waited only for its own account's markets, not for its holder's.

## Fix

Under rules version 6, withdrawable cash may move to an isolated account during a halt, also by `AdjustMargin`. The halted position keeps its whole notional, as it does against a cross order.
An isolated stop that lacks margin waits while its holder has a position that is not live or has an outdated mark. [A later fix](r6-rules-01-halted-short-moves-cash-to-isolated.md) allows the move only beside halted longs.

## Test

`IsolatedMarginScenarioTest.aStopOutlastsTheHaltOfAnotherMarket`.
