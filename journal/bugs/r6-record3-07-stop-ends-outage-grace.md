# Other traders' stops get a solvent account liquidated within the grace period

State: fixed. It was never released.

A model tester found it under random load, on real processes. After an outage and a gap, an account's stop made it solvent, and the rest of its position was liquidated at once. Without 60 other due stops it was spared.

**Cause.** The scan reached the account before its stop, and checked the grace period at that negative equity. After it had fired the stop itself, it checked only the maintenance margin.

**Fix.** The scan checks the grace period before and after the stops.

**Cost.** One more visit of such an account.

**Test.** `StaleMarkScenarioTest.stopThatRestoresSolvencyKeepsTheGracePeriod`.
