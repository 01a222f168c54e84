# new-money-03: the collateral of a halted position leaves through the basis

State: fixed.

Found by an independent model tester, on real processes. It is what remains of kb04.

**How it shows.** An account had an equity of 10,000, a halted position of 10,000 and a live long of 180,000. A colluder quoted under the
index for 25 s, and bought the long at the lowered mark. That moved 846 of the collateral to the colluder. The limit is a tenth of the live
position's initial margin, and the colluder must control the middle of the book.

**Cause.** The fill check compared a fill with the mark, which traders can move within the cap of the basis.

**Fix.** That check values live markets at the index, both for the other party's gain and for the equity that the account may lose.

**Cost.** An account that lacks the collateral of a halted or stale position closes a live one only at the index or better, also when the mark
is honestly below it.

**Liquidations.** They closed at the mark. Once the index had brought such an account near its maintenance margin, a colluder who steered the mark and bid there, or headed the
deleveraging queue, received the basis: 630 of 5,500 in the test. Now a liquidation's price moves from the mark towards the index, as far as is needed to keep the collateral at index prices,
and by no more than that collateral in all. So one halted lot changes a large liquidation by at most its own notional.

Closing at the index was first rejected, because honest counterparties would pay the basis, and a colluder could steer it the other way to charge them. The second does not apply to this rule:
a mark that is better than the index is used as it is for any account. The first is the cost. Not liquidating would leave the whole position to the fund.

**Cost of that.** A counterparty that is deleveraged against such an account gives up at most the basis, a tenth of its initial margin. Valued at the index it loses nothing.

**Tests.** `BasisCollusionScenarioTest.collateralOfAHaltedPositionCannotLeaveThroughTheBasis` failed before the fix.
So did `liquidationAtASteeredMarkPassesNoCollateralOfAHaltedPosition` and the three after it.
