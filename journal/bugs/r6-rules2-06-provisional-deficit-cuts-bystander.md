# A deficit that never existed empties the fund and cuts another market's winner

State: open. What version 6 had added is fixed.

A model tester showed it on real processes. It needs no attacker. A solvent hedger is long in market 1 and short in the halted market 2. Both indexes fall by 30%, which gives it a provisional deficit.
Then market 3 gaps and leaves a real deficit, and market 2 reopens. Nobody ever lacked money in market 1, yet a bystander who is short there pays a haircut that is never returned.

The scenario test has a fifth of the tester's amounts: a fund of 2,000, a hedger with 4,000, and a real deficit of 4,000.

| Run | Fund | Haircut of market 3's winner | Haircut of the bystander | Hedger |
| --- | --- | --- | --- | --- |
| No halt | 1,000 | 3,000 | 0 | Has 4,000 |
| Halt, with provisional deficits | 0 | 1,000 | 1,000 | Has 4,000, and is not liquidated |
| Halt, now | 2,000 | 3,000 | 1,000 | Has 4,000, and loses its long |
| Halt, under rules version 5 | 1,176 | 3,000 | 1,000 | Is liquidated, loses its long, and ends with 4,824 |

So rules version 5 cuts the bystander as much, because it [liquidates the hedger at the stale mark](r6-k04-stale-mark-liquidates-hedged-account.md), and it also closes the bystander's position.
The empty fund and the smaller haircut of market 3's winner were new in version 6.

**Cause.** By reading, it comes from the fix that [makes every deficit a claim at once](r6-rules2-01-halted-position-moves-deficit-to-other-market.md). The provisional deficit is charged to market 1, as a draw and an excess.
The reserve is shared, and the shortfall omits the whole provisional deficit, so market 1's draw pays market 3's claim. The excess makes market 1 one of the gap's markets, so its winners pay for market 3's shortfall.

**Fix.** No deficit is provisional any more, so each is covered before the next gap. A gap in the halted market itself [needed another fix](r6-money3-02-held-reserve-pays-beyond-cap.md).

**What remains.** The bystander is the winner of a real gap in market 1, and pays for a deficit that the reopening ends. The fund keeps that money. This is [the remainder of the older bug](r6-k04-stale-mark-liquidates-hedged-account.md), which needs a refund.

**Cost.** The hedger loses its long.

**Tests.** `ProvisionalDeficitScenarioTest.deficitThatNeverExistedPaysNothingOfAnotherMarketsGap` shows the fix. `deficitThatNeverExistedChangesNoPayerOfAnotherMarketsGap` is an expected failure, and `hedgeInOpenMarketsChangesNoPayerOfAnotherMarketsGap` its control.
