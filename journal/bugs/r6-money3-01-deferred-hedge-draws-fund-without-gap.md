# A deferred liquidation of a hedge draws the fund without a gap

State: fixed. The deferral was never released.

A model tester showed it on real processes. An account with 201 was long 1,000 in market 1 and short 1,000 in the halted market 2. Market 1 fell in steps of 2.4%, and market 2 reopened 4% higher, at a maintenance rate of 5%.
The fund paid 7.22, and nothing under rules version 5.

**Cause.** The liquidation waited while the equity covered the maintenance margin of each side alone. The move that broke that bound came out of the stale position's margin.
The property test missed it, because its moves were at most 1.5%.

With the deferral gone, the wider test still found deficits. After a move of almost 5%, little more than the stale position's margin is left, and the close of the live side could spend it in two ways.
A stop could pay an accomplice [a tenth of the freed margin](r6-rules2-03-halt-gives-deficit-without-gap.md). A liquidation could lose its share of the equity, if the stale market has no index timeout.

**Fix.** The deferral is removed. A reducing fill or a liquidation, with its fee or penalty, may not take the equity below the maintenance margin of the stale positions in other markets.
So a live move within the maintenance rate leaves that margin, which covers a resumption within the rate.

**Cost.** A hedge loses its live side at the same price as under version 5, so [that bug's](r6-k04-stale-mark-liquidates-hedged-account.md) reported case is a liquidation again, though without a loss of equity.
An account under its maintenance margin can have a close or a stop refused, also during a grace period. Its liquidation pays a smaller penalty, and deleverages more often.

**Tests.** `StaleMarkPropertyTest.movesUnderTheMaintenanceRateLeaveNoDeficit` failed for 7 of 8 seeds with the deferral. Without it, `closeBesideAStalePositionKeepsItsMargin` still failed for 5 of 8, four of them with stops.
