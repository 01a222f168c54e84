# A mark from before an outage liquidates a hedged account

State: open. The reported case is fixed.

It was a documented limit, and a model tester showed it on real processes. After an outage of 7 s two markets fell by 15%, and only one was reported. The hedge was closed at the old mark, and the equity fell from 20.98 to 5.98.

**Cause.** After the [grace period](../outage-prices.md) of 30 s no mark counted as outdated. A halt or a dead price source had the same effect without any outage.

**Fix.** Under rules version 6 a mark is [stale](../../docs/trading-rules.md#stale-marks) for as long as its market is not live or has had no index since an outage. No stale position is liquidated.
Its size bounds how long it defers the account's liquidation, and how much of the account's deficit and gain is provisional. Nobody pays a provisional deficit, and no provisional gain is cut.
[Prices after an outage](../outage-prices.md#rules-version-6) has the options and the bounds.

**Cost.** A hedge that fails while its mark is stale leaves a larger deficit than a prompt liquidation would. If the fund could not pay that, or a haircut awaits a mark, all gains since the move stay held until the market has a price or is settled.
A market without an index timeout has no liquidations between an outage and its next report, and parallel windows wait for that report too.

**Tests.** `StaleMarkScenarioTest`, with an outage, an index timeout and a halt. `markFromBeforeAnOutageLiquidatesNoHedgedAccount` was the expected failure.
`staleMarkLiquidatesNoSolventAccountThatIsPartlyHedged` is one now: a hedge of a tenth gets too little credit when both markets halve.
