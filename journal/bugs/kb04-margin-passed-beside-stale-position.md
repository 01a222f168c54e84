# kb04: An account with a stale position passes its maintenance margin to a colluder

State: fixed.

A review of [solvency](../solvency.md) found it. An account had an equity of 11,000, a stale position of 10,000 and a live one of 100,000.
It sold the live one to a colluder 5% below the mark. That moved 5,000 out while it could withdraw nothing, and left the stale position
with a cover of 60%.

## Cause

A reducing fill without full collateral could lose the maintenance margin that it freed, although the stale position needed that money.
A liquidation could lose the position's share of the equity in the same way.

## Fix

Under rules version 4 a reducing fill from which the other party gains, by its price or a rebate, may use only the equity that exceeds the
collateral of the account's other positions that are not live. A liquidation's slippage may use only the equity that exceeds the notional in markets that are not
live. The earlier attempts limited the account's whole loss, so its fee blocked every close. This rule limits what the other party receives, so
a close at the index or better always passes it.

The first version applied to every gain, and kept accounts with several positions from closing any
([new-money-01](new-money-01-several-positions-cannot-close.md)). A steered mark still passes a smaller amount
([new-money-03](new-money-03-basis-passes-collateral.md)).

It also protected the margin of other live positions, which caused [new-money-05](new-money-05-halted-lot-blocks-every-close.md).

A close in the stale market itself may still lose its maintenance margin. That adds to no deficit: the other party takes the lots with full
collateral. If the true price is beyond the trade's, the account has gained. If not, it has lost at most the rate of its equity on every lot.
Funding in a live market is still paid, within its cap.

## Cost

An account that lacks the collateral of a stale or halted position cannot close another position at a price worse than the index. Such an order
is cancelled with `MARGIN`, unless it is a [deferred stop](lead-stop-cancelled-after-outage.md), and a liquidation deleverages instead. A deposit, or a close of the stale position, lifts that.

## Tests

`SolvencyScenarioTest.marginOfALivePositionCannotLeaveAnAccountWithAStalePosition`, `accountWithoutFullCollateralClosesOnlyIfTheOtherPartyGainsNothing`
and `liquidationPassesNoCollateralOfAStalePositionToABid` failed
before the fix.
