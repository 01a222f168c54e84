# new-money-03: the collateral of a halted position leaves through the basis

State: open.

Found by an independent model tester, on real processes. It is what remains of kb04.

**How it shows.** An account had an equity of 10,000, a halted position of 10,000 and a live long of 180,000. A colluder quoted under the
index for 25 s, and bought the long at the lowered mark. That moved 846 of the collateral to the colluder. The limit is a tenth of the live
position's initial margin, and the colluder must control the middle of the book.

**Cause.** `MarginCalculator.isGainForOtherParty` compares a fill with the mark, which traders can move within the cap of the basis.

**Fix.** No fix has been tried yet.

**Test.** `BasisCollusionScenarioTest.collateralOfAHaltedPositionCannotLeaveThroughTheBasis` is an expected failure.
