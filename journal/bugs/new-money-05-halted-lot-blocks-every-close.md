# new-money-05: one lot in a halted market keeps an account under its margin from closing

State: fixed.

The fix of kb04 caused it, and [new-money-01](new-money-01-several-positions-cannot-close.md) removed only a part. An independent model
tester gave a solvent account four positions, a notional of 1.00 in a halted market, and a fall of 7% in a grace period. No close one tick
from the mark filled, and the account was then liquidated into the same bids, with a penalty of 185.98. Release 4cf8e2c lets it close.
With all markets live, bids 0.54% under the mark had the same effect.

**Cause.** The fill check protected the collateral of all other positions, live ones included, and an account under its maintenance margin never
has that. The liquidator protects only the notional of positions that are not live, so it could do what the trader could not.

**Fix.** The fill check protects only that notional too. With all markets live the older rule remains: a close keeps the margin ratio, which is the
liquidator's limit less the fee.

The [gain hold](engine-05-settlement-skips-gain-hold.md) relied on the stricter rule. A close at that ratio can leave so little equity that a small
move of another market bankrupts the account before the scan arrives. So a trade of an account under its maintenance margin now begins a hold,
as its liquidation would.

**Rejected.** A larger tolerated spread leaves a range of bids that only the liquidator may take.

**Cost.** Each fill compares two cached bounds of both parties; not measured. An account whose equity is below the notional of its halted or stale
positions still closes a live one only at the index or better, because the engine cannot tell a market maker from a colluder. A liquidation does
not take worse bids from it either.

**Tests.** `SolvencyScenarioTest.accountUnderItsMarginClosesALivePositionBesideOneHaltedLot` and
`accountUnderItsMarginClosesAtAnyPriceThatALiquidationWouldAccept`, and `GainHoldScenarioTest.closeUnderTheMarginHoldsTheGainsOfTheNextSmallMove`.
`accountUnderItsMarginKeepsTheMarginOfItsOtherPositions` asserted the bug's limit. `accountUnderItsMarginKeepsTheEquityShareOfItsOtherPositions`
replaces it, and fixes the new limit to the tick.
