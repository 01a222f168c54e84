# A deficit stays uncovered while its account has a position in a halted market

State: fixed. It was never released.

A model tester found that the tests of this property had been changed for rules version 6. In their original form they fail.
Version 5 collects such a deficit's cover at once. Version 6 collected it when the market opens or is settled, which has no time limit.

**Effect.** If the deficit exceeds what the fund may pay, all gains since the move stay held meanwhile, so traders cannot withdraw them.
After a return to rules version 4 during the halt, nobody pays the haircut. In the test the fund then pays all 1,500, although its cap is 1,000.

**Cause.** The deficit was provisional, and no haircut collected that. Rules version 4 has no cap.

**Fix.** Every deficit is covered at once again, so a return finds no uncovered claim.

**Cost.** A haircut at a stale mark can [pay for a deficit that never existed](r6-k04-stale-mark-liquidates-hedged-account.md), as under version 5.

**Tests.** The three searches of `CollusionTest` that call `checkDeficits`, `GainHoldScenarioTest.fundKeepsTheCoverOfADeficitWhileItsMarketSettles`, and
`InsuranceCapScenarioTest.deficitInAHaltedMarketIsChargedOnceWhileItsGainsAreHeld` and `returnToRulesVersion4PaysAnOpenClaim`.
