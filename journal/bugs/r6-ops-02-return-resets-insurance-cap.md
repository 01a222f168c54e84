# A return to rules version 4 resets the insurance cap

State: fixed.

A model tester showed it on real processes. The cap was 100,000 ppm. After handoffs to version 4 and back it was 500,000, with no warning.

**Cause.** The return clears the cap and its window, and `ExchangeState.getMinRulesVersion` did not test them.

**Fix.** A handoff below version 5 aborts while the cap or the window differs from its default. Only that decision tests them: `setRulesVersion` must still replay a log that has such a return.

**Cost.** The administrator sets both back to their defaults before a return. Version 4 has no cap, so a return with draws in the window or an open claim [needs consent](r6-engine-lead-09-return-forgets-transfer-ids.md).

**Tests.** `InsuranceCapScenarioTest.insuranceCapOutlastsTheEarliestPossibleReturn`, which was the expected failure, and the two tests after it.
`drawsOfTheWindowOutlastTheEarliestPossibleReturn` was the expected failure for the forgotten draws.

**What remained.** With the consent, a return to version 4 still forgets the draws, so a market can draw its cap again after the next upgrade. `InsuranceCapScenarioTest.drawsOfTheWindowOutlastAReturnWithConsent` was an expected failure.
Version 4's state format has no field for them, and the released builds must read it.

**Ended.** [The rules no longer go back](../upgrade-in-two-steps.md), so the consent and the tests of such returns are deleted. A stored return replays with the loss that it had.
