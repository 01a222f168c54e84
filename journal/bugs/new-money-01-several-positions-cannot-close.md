# new-money-01: a solvent account with several positions cannot close any of them

State: fixed.

The fix of kb04 caused it. An independent model tester gave an account four positions and a fall of 7% in a grace period. Every
close, one tick from the mark, was cancelled, and the account was later liquidated into the same bids. With two stale markets
neither position could be closed.

The rule kept any gain of the other party out of the other positions' collateral, and an account below that collateral had
nothing to pay a spread with. A close may now give the other party a tenth of the maintenance margin that it frees, under the
older rule that it keeps the margin ratio. The exception is the case of kb04: a live position of an account that has a stale or
halted one, which it can close first.

Protecting only the collateral of stale positions would have dropped the limit that the gain hold relies on, and still blocked
two stale positions.

The cost: a colluder can receive that tenth. `SolvencyScenarioTest.accountUnderItsMarginClosesEachOfSeveralPositionsNearTheMark`
and `accountClosesEachOfTwoStalePositionsNearTheMark` show the bug.
