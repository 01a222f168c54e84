# During a halt, one owner of opposite hedges gains from a move without a gap

State: fixed. The deficit was never released.

A model tester showed it on real processes. Two accounts had opposite positions in two markets. One market was halted, the other fell by 40% in steps of 1%, and the first reopened unchanged. The fund paid the losing account's deficit.
A stop-loss did not help: it stayed untriggered from 97 to 60, with a bid one tick below the mark.

**Cause.** A credit for the stale hedge deferred the liquidation beyond an equity of 0. And since rules version 4, the fill check refuses each close below the index while the equity is under the halted notional.

**Fix.** The credit is gone. A stop that fires may pay the other party a tenth of the margin that it frees, as a close in a stale market already could. [Prices after an outage](../outage-prices.md#rules-version-6) has both proofs.

**Failed attempt.** With that allowance for every order, two tests of [kb04](kb04-margin-passed-beside-stale-position.md) and the steered basis failed. Only stops have it.

**Cost.** A solvent hedger's live side is liquidated earlier. Through a stop, an account can pass a tenth of kb04's amount to an accomplice, once: 0.5% of the live notional at a margin rate of 10%.
It [must leave the halted position's maintenance margin](r6-money3-01-deferred-hedge-draws-fund-without-gap.md), so it costs others only if the halted market then gaps. A stop still waits if the best price is worse than that.

**Tests.** `StaleMarkScenarioTest.ownerOfOppositeHedgesGainsNothingDuringAHalt`, `stopLossFiresBesideALargeHaltedPosition` and `stopBesideAHaltedPositionLosesAtMostATenthOfTheFreedMargin`,
and `StaleMarkPropertyTest.coalitionGainsNothingWithoutAGap`.
