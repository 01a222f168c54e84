# new-money-03: the collateral of a halted position leaves through the basis

State: open.

It is fixed for orders, and open for liquidations. Found by an independent model tester, on real processes. It is what remains of kb04.

**How it shows.** An account had an equity of 10,000, a halted position of 10,000 and a live long of 180,000. A colluder quoted under the
index for 25 s, and bought the long at the lowered mark. That moved 846 of the collateral to the colluder. The limit is a tenth of the live
position's initial margin, and the colluder must control the middle of the book.

**Cause.** The fill check compared a fill with the mark, which traders can move within the cap of the basis.

**Fix.** That check values live markets at the index, both for the other party's gain and for the equity that the account may lose.

**Cost.** An account that lacks the collateral of a halted or stale position closes a live one only at the index or better, also when the mark
is honestly below it.

**What remains.** A liquidation closes at the mark. If the index has brought such an account to within the basis of its maintenance margin, a
colluder who steers the mark and heads the deleveraging queue receives the basis. Closing at the index instead was rejected: the counterparty does not
choose to be deleveraged, so honest accounts would pay the basis, and a colluder could steer it the other way to charge them. Not liquidating leaves the
whole position to the fund.

**Tests.** `BasisCollusionScenarioTest.collateralOfAHaltedPositionCannotLeaveThroughTheBasis` failed before the fix.
`liquidationAtASteeredMarkPassesNoCollateralOfAHaltedPosition` shows the rest, as an expected failure.
