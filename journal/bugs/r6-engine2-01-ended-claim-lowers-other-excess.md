# A hedger's cover from a third market pays a gap beyond the cap

State: open.

A model tester suspected it from the code, and a scenario test shows it in both engines. It has not been run on real processes.
The fund has 2,000, so the cap is 1,000. Beside a halted market, a solvent hedger draws 600 from market 1 and 400 from market 3.
One scan then finds a real deficit of 2,000 in market 1, and ends the hedger's claim. The fund pays 1,400 for that gap, and the winner 400 too little. No money is created.

**Cause.** `InsuranceFund.releaseCover` lowers the claim market's `excess` first, which here is the debtor's. So the hedger's whole cover stays in the reserve, and market 1 is charged for only its own part.
The claim must end after the debtor's visit and before its haircut, as when one command reopens both markets.

**Why it is open.** The state does not say whose `excess` it is. Treating none as the hedger's fails on paper: if it is the hedger's, the fall releases the cover of other claims, and winners pay for that.
A fix needs each claim's own excess in the state, kept in step with the clearing of all excess. It was not attempted.

**Test.** `ProvisionalDeficitScenarioTest.claimThatEndsInTheScanOfAGapKeepsTheCap` is an expected failure. `claimThatEndsBeforeTheScanOfAGapKeepsTheCap` is its control.
