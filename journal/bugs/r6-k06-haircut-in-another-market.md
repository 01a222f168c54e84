# A gain in another market is cut while half of the fund remains

State: fixed.

It was a documented limit, and a model tester showed it on real processes. With a fund of 20, a gap left a deficit of 19. An account in another market got a haircut, and the fund kept 10.

**Cause.** A market [draws at most half of the fund](../insurance-cap.md), and haircuts took from all gains since the gap. The cap's window was fixed, so two gaps around its end drew three quarters.

**Fix.** Under rules version 6 [the sources pay in order](../../docs/trading-rules.md#who-pays-a-shortfall): the gains in the markets whose deficits are not covered, gains from trade prices, the fee account, the rest of the fund, and only then other markets' gains.
A winner is often deleveraged before the haircut, so `DriftOffsets` keeps each realized gain's market. The window slides in nine buckets.

**Rejected on paper.** A few slots in each account would misattribute the gains of a market maker. Offsets in the position records would make snapshots depend on the sweeper. Without the second source,
a winner passes its gain to an accomplice by one trade in another market, and the fund pays beyond its cap.

**Cost.**

- A haircut can take three measuring passes. During a hold, a fill searches a tree, and the first of an account in a market stores a record.
- If the gap's winners lost as much elsewhere, the fee account and then the fund pay beyond the cap. No rule avoids that while it spares both the accounts that gained nothing and the other markets.
  In that case a gain from trading away from the mark during the hold is cut too, in any market.
- Markets that are uncovered at the same time share one haircut.

**Tests.** `HaircutOrderScenarioTest`, whose first test was the expected failure, and `InsuranceCapScenarioTest.twoGapsAroundTheEndOfADayShareOneCap`.
