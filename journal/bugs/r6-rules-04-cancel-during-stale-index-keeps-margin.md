# An isolated order that is cancelled at a stale index loses its margin in the next gap

State: open.

A model tester showed it on real processes. A position had 1,000 and its order 3,000. The order was cancelled at a stale index, and the next price cost the account 3,000.

**Cause.** A position that cannot be liquidated keeps its whole notional as collateral, so the release waits for the next mark.

**What a fix needs.** No fix was built. Returning the cash at once would let a trader who knows the true price take back cash that backed the position.

**Test.** `IsolatedCashTest.orderThatIsCancelledAtAStaleIndexLosesNoMargin`, an expected failure.
