# The end of a hedger's apparent deficit erases a market's paid draws

State: fixed.

A model tester showed it on real processes. The fund had 200, and market 1 had drawn its cap of 100 for a debtor. A solvent hedger was long in three markets and short in a halted one.
When that market reopened, the hedger's claim of 98.22 ended, and market 1's draws fell to 1.78. A second gap there left the fund with 35.17, although its cap leaves 100. It was a regression of d34f7812.

**Cause.** `InsuranceFund.releaseCover` refunded the whole fall to the claim market, from which the claim had drawn 0.67. The rest of the refund took the draws of another, paid claim.

**Fix.** The account records what its claim drew from the claim market, and when. A fall refunds at most that amount, less payments, and nothing once the first draw is a window old.
The amount alone is not enough: after a halt longer than the window, the refund would take a later claim's draw.

**Cost.** Two more fields for an account with a claim, which a return to rules version 5 drops. A draw that is in doubt stays for its window, so that market's winners can get a haircut earlier.
That applies to a draw from before the market became the claim market, and to later draws of a claim whose first draw has expired. The time is in whole minutes, so a window under a minute can keep every such draw.

**Not changed.** The whole fall still lowers the claim market's `excess` first, which can [include that of another open claim](r6-engine2-01-ended-claim-lowers-other-excess.md). A refund still took the latest bucket first, which was [fixed later](r6-clients5-02-refund-shortens-paid-draw.md).

**Tests.** `ProvisionalDeficitScenarioTest.endedClaimKeepsThePaidDrawOfAnotherClaim` and `endedClaimWhoseDrawHasExpiredKeepsALaterDraw`.
The tester's script now ends with a fund of 132.73, and market 1's draws stay at 99.33 when the halted market reopens.
