# A halted position moves a gap's deficit to the halted market

State: fixed. It was never released.

A model tester showed it on real processes, in the first fix of [stale marks](r6-k04-stale-mark-liquidates-hedged-account.md). The halted market's winners and the whole fund paid for another market's gap, and that gap's winner paid nothing.

**Cause.** A provisional deficit was no claim. When it became one, the account had lost its position in the gap's market, so the halted market was charged.

**Fix.** Every deficit is a claim at once, and only its payment waits. A first version also deferred its haircut, which [emptied the fund](r6-rules2-06-provisional-deficit-cuts-bystander.md).

**Cost.** If several markets drew for a deficit that never existed, [only one gets its draw back](r6-money3-02-held-reserve-pays-beyond-cap.md).

**Tests.** `StaleMarkScenarioTest.provisionalDeficitIsChargedToTheMarketOfTheGap` and `deficitThatNeverExistedCostsTheFundNothing`.
