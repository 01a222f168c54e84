# A small halted position delays a winner's whole haircut

State: fixed. It was never released.

A model tester showed it on real processes, in the first fix of [stale marks](r6-k04-stale-mark-liquidates-hedged-account.md). A halted position of 2,500 delayed the haircut of a gain of 30,000.
The winner then lost that gain to an accomplice in the move of a third market, and the fund paid beyond its cap.

**Cause.** Provisional gains above a sixteenth made the whole haircut wait.

**Fix.** No haircut awaits a stale mark any more. [Prices after an outage](../outage-prices.md#rules-version-6) has the reason.

**Failed attempts.** Deferring the provisional gain's proportional share still cost the fund 833 of the tester's 10,000. Deferring only what the certain gain lacked failed when the loser had the halted position.

**Cost.** A winner whose hedge is stale [can pay in place of the true winner](r6-k04-stale-mark-liquidates-hedged-account.md), as under version 5.

**Tests.** `StaleMarkScenarioTest.winnerCannotPassAnAwaitedHaircutToTheFund` and `stalePositionOfAWinnerDefersNoHaircut`, and `StaleMarkPropertyTest.coalitionGainsAtMostTheCapFromAGap`.
