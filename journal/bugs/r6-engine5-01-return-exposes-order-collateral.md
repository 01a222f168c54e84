# A return to rules version 5 lets a gap take an order's collateral

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** At a stale index, a bid for one lot moved 9,100 to an isolated position with a margin of 1,000. A return to version 5 succeeded without a warning, and the next price took 5,000 instead of 1,015.

**Cause.** Version 6 releases that collateral before the next price. A return drops the mark that it needs for that, and leaves the cash in the position.

**Fix.** Such a return [needs consent](r6-engine-lead-09-return-forgets-transfer-ids.md) while any position has that mark. The next price ends it.

**Cost.** While a market's index is stale, one trader's order can make a return need `--accept-loss`.

**What remained.** With the consent the loss remains. Releasing the cash at the return would leave an order that version 5 can fill without its collateral, and the return emits no events that could cancel it. That was not tried.

**Tests.** `IsolatedCashTest.returnWithoutConsentLosesNoCollateralOfAnOrder`. `returnWithConsentLosesNoCollateralOfAnOrder` was an expected failure.

**Ended.** [The rules no longer go back](../upgrade-in-two-steps.md), so the consent and the tests of such returns are deleted. A stored return replays with the loss that it had.
