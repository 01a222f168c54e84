# third-late-02: the runbook for a new exchange exports a balance less a needless haircut

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** A solvent, hedged account was 180 short after the first of two settlements. Its counterparty got a haircut of 180, which the insurance fund kept.

**Cause.** The markets settle one by one, and a halt does not stop the collection of a shortfall.

**Fix.** `settle-market` takes all markets in one command, so their prices take effect in one input. At first the runbook said to add such haircuts back by hand.

**Cost.** None.

**Test.** `MigrationRunbookTest.hedgedTraderIsNotLiquidatedBetweenTwoSettlements`.
