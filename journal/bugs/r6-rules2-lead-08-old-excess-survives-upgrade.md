# After an upgrade, the winners of an old gap's market pay for a new gap

State: fixed. It was never released.

A model tester suspected it by reading, and a scenario test showed it: a trader paid 400 of a gain of 1,000 for another market's gap.

**Cause.** Rules version 5 keeps a market's excess for the whole window. Version 6 takes it as the sign of an uncovered deficit, and cleared it only at the end of a scan.

**Fix.** A new claim first clears every excess, if the reserve covers all earlier claims.

**Cost.** Each such claim visits the changed markets once.

**Test.** `HaircutOrderScenarioTest.winnersOfAGapsMarketFromBeforeAnUpgradePayNothingForALaterGap`.
