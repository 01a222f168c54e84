# An isolated order that is cancelled at a stale index loses its margin in the next gap

State: fixed.

A model tester showed it on real processes. A position had 1,000 and its order 3,000. The order was cancelled at a stale index, and the next price cost the account 3,000.

**Cause.** A position that cannot be liquidated keeps its whole notional as collateral, so the release waited for the next mark. A halt and an outdated mark blocked it too.

**Fix.** Under rules version 6, order margin returns at any mark, down to the maintenance margin. The position then has the cash that it would have had without the order.

**The first objection.** A trader who knows the true price could take back cash that backed the position. That is so only if the order margin has passed a check of the collateral.
So while the market is not live, each removal and each loss of a fill is charged to `orderMargin` first, and an opening fill takes the whole notional from it.

**Cost.** Such a loss or removal keeps as much of the order's cash in the position until the next price.

**Tests.** `IsolatedCashTest`: the three `orderThatIsCancelled…LosesNoMargin` and `cancelAtAStaleIndexLeavesOnlyTheMarginOfTheOtherOrder`. `orderMarginLetsNoCashOfThePositionLeaveAtAStaleIndex` covers the objection.
