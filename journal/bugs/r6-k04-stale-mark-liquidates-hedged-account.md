# A mark from before an outage liquidates a hedged account

State: open. In the reported case the account keeps its equity, but loses its live position.

It was a documented limit, and a model tester showed it on real processes. After an outage of 7 s two markets fell by 15%, and only one was reported. The hedge was closed at the old mark, and the equity fell from 20.98 to 5.98.

**Cause.** After the [grace period](../outage-prices.md) of 30 s no mark counted as outdated. A halt or a dead price source had the same effect without any outage.

**Fix.** Under rules version 6 a mark is [stale](../../docs/trading-rules.md#stale-marks) for as long as its market is not live or has had no index since an outage. No stale position is liquidated, so the hedge keeps its gain.
The fund pays the account nothing until the mark is current.

**What remains.** A move that breaches the maintenance margin closes the live side, at a current price. [No rule can avoid that](../outage-prices.md#rules-version-6) without deficits that need no gap.
A gap beyond the whole equity is covered at the stale mark, as under version 5. If the hedge then recovers, the fund keeps the haircut. A hedged winner can pay in place of the true one, and so can a hedger whose live side was closed.
A refund would need a record of each payer and each debtor's markets, and was not built.

**Failed attempt.** The first fix deferred the liquidation by a credit, and left deficits and gains provisional. It let traders [draw the fund without a gap](r6-rules2-03-halt-gives-deficit-without-gap.md) and [escape a haircut](r6-rules2-02-awaited-haircut-lets-winner-shift-gain.md),
and [held all gains without a time limit](r6-stale-02-deficit-stays-uncovered-during-halt.md). Those were worse than this remainder, which needs a real gap and from which no trader gains, so it was undone.
A shorter deferral, to the maintenance margin of each side alone, [also left deficits](r6-money3-01-deferred-hedge-draws-fund-without-gap.md).

**Cost.** A market without an index timeout has no liquidations between an outage and its next report, and parallel windows wait for that report too.

**Tests.** `StaleMarkScenarioTest`, with an outage, an index timeout and a halt. `markFromBeforeAnOutageCostsAHedgedAccountNoEquity` is the reported case.
`markFromBeforeAnOutageLiquidatesNoHedgedAccount`, `staleMarkLiquidatesNoSolventAccountThatIsPartlyHedged` and `gainThatAStaleMarkOverstatesIsNotCut` are expected failures.
