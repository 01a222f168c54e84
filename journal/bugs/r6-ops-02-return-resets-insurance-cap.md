# A return to rules version 4 resets the insurance cap

State: open.

A model tester showed it on real processes. The cap was 100,000 ppm. After handoffs to version 4 and back it was 500,000, with no warning.

**Cause.** The return clears the cap and its window, and `ExchangeState.getMinRulesVersion` does not test them.

**What a fix needs.** No fix was built. Only the decision to hand off may test them. `setRulesVersion` throws below the minimum version, so raising that would stop the replay of a log that already has such a return.

**Test.** `OpenRuleBugScenarioTest.insuranceCapOutlastsTheEarliestPossibleReturn`, an expected failure.
