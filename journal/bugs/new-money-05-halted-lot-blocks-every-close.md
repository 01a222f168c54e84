# new-money-05: one lot in a halted market keeps an account under its margin from closing

State: open.

The fix of kb04 caused it, and [new-money-01](new-money-01-several-positions-cannot-close.md) removed only a part. An independent model
tester gave a solvent account four positions, a notional of 1.00 in a halted market, and a fall of 7% in a grace period. No close one tick
from the mark filled, and the account was then liquidated into the same bids, with a penalty of 185.98. Release 4cf8e2c lets it close.
With all markets live, bids 0.54% under the mark had the same effect in one run.

`MarginCalculator.computeTolerableGain` returns 0 for any stale or halted notional, however small. The check that follows protects the collateral
of all other positions, while the liquidator protects only that of the stale and halted ones. The fix to try is to give both the liquidator's limit.

`SolvencyScenarioTest.accountUnderItsMarginClosesALivePositionBesideOneHaltedLot` is the expected failure.
