# Halting a reopened market ends the protection after an outage

State: fixed.

**Found by** a model tester of 236e20ef, on real processes. No release has it.

**How it showed.** Two markets were cancel-only before an outage, and were reopened after it. One got its price, and the other was frozen again. A solvent hedge was then closed within the grace period, at a mix of prices from before and after the outage.

**Cause.** That commit [ended the risk scan's pause](r6-k13-missing-price-delays-all-stops.md) for a mark that was frozen before the outage.

**Fix.** That part is undone. The tester's script no longer shows it.

**Cost.** Liquidations wait for up to 30 s after an outage while a halted market has open interest, as in rules version 5.

**Test.** `OutagePriceScenarioTest.marketWithoutAPriceProtectsOnlyUntilTheEndOfTheGracePeriod` for a halted market under version 6. That commit had removed the case.
