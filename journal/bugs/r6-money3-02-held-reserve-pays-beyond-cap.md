# The cover of a deficit that never existed pays the halted market's gap

State: fixed.

A model tester showed it on real processes. The fund had 200. A solvent hedger was long in market 1 and short in the halted market 2, and a debtor was long in market 2. Both indexes fell by 30%, and market 2 reopened.
The fund kept 0.78, or 50.39 with the other order of account ids, although its cap leaves 100. Rules version 5 also leaves 0.78.

**Cause.** The hedger's apparent deficit drew 99 for market 1. Any claim was paid from the whole reserve, so the debtor got that cover if the scan reached it first.
And the fall of the hedger's claim was refunded to market 2, its only position by then. That lowered the debtor's haircut, or left market 1's draw in the base of the cap.

**Fix.** A payment leaves the cover of all other claims in the reserve. A claim that rises beside a stale position records the market that was charged most.
Its fall goes back to that market, releases the cover, and leaves the base of the cap.

**Cost.** With a shortfall and several debtors, their payments follow the haircut, for market 0. If no source can cover the shortfall, that much of the reserve stays unpaid for each of them.
If several markets drew for the claim, the others' draws still count against their own caps for a window. After a halt longer than the window, the reserve lowers the cap until it is released.
The state has one more field for an account with a claim. A return to version 5 drops it, and a claim from version 5 has none.

**Tests.** `ProvisionalDeficitScenarioTest.coverOfAnEndedDeficitPaysNothingOfTheHaltedMarketsGap` and `coverWhoseDrawHasExpiredPaysNothingOfTheHaltedMarketsGap`, with both orders of the ids.

**A return to version 5.** If the claim was open during a return, its cover paid the other gap again, also after the next upgrade: a fund of 2,000 kept 500 instead of 1,000. Nobody was told.
Such a return now [needs consent](r6-engine-lead-09-return-forgets-transfer-ids.md) while any claim is open, so a gap during that handoff can abort it. `returnWithoutConsentKeepsTheCoverOfAProvisionalDeficit` failed before.

**What remained.** With the consent it remains, and `returnWithConsentKeepsTheCoverOfAProvisionalDeficit` was an expected failure. Ending the claims at the return fails on paper:
version 5's next scan opens them again, without a market, and pays any claim from the whole reserve. Released builds run those rules, so they cannot change.

**Ended.** [The rules no longer go back](../upgrade-in-two-steps.md), so the consent and the tests of such returns are deleted. A stored return replays with the loss that it had.
