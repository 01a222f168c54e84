# During a halt, one owner of opposite hedges gains from a move without a gap

State: open.

A model tester showed it on real processes. Two accounts had opposite positions in two markets. One market was halted, the other fell by 40% in steps of 1%, and the first reopened unchanged. The fund paid the losing account's deficit.
Rules version 5 liquidates that account in time, so this is the cost of the [credit for a stale hedge](../outage-prices.md#rules-version-6).

**Why it stays.** Until the halted market has a price, the inputs are the same as for an honest hedge in two markets that fall together. So a rule either closes that solvent account's position because of a stale mark, or allows this deficit.
Ending the credit at an equity of 0 would choose the first for any move beyond the account's margin. That was not built.

**Bound.** The deficit is at most about half of the stale notional for an even hedge, and at most what the live index has moved. The positions need full collateral unless they precede the halt. It is paid like [any gap's](kb03-both-sides-of-a-gap.md).

**Test.** `StaleMarkScenarioTest.ownerOfOppositeHedgesGainsNothingDuringAHalt`, an expected failure.
So is `stopLossFiresBesideALargeHaltedPosition`: the fill check refuses each close below the index while the equity is under the halted notional.
