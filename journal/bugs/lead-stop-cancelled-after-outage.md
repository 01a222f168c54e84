# lead-stop-cancelled: a stop order is cancelled with `MARGIN` after a gap in the prices

State: fixed.

Rules version 5 [keeps the remainder](../stops-and-entry-checks.md) and has no deadline. The rest of this page describes version 4.

The reported case is fixed. What stays open is the remainder of a stop that fills in part while the other market is stale.

An independent model tester read it in the code, and a scenario test confirmed it. It is a cost of the fix of kb04, so rules version 3 does not have it.

**How it shows.** An account has leveraged positions in two markets, and a stop in the first. After a gap in the prices, the first market's report came in an earlier batch and triggered the stop, which was cancelled
without a fill. It did not happen if one command reported both markets.

**Cause.** The second market is still stale, so its position needs full collateral, and the account can close the first only at the index or better. Without that rule, the collateral can be passed to a colluder.

**Failed attempt.** A market's triggers waited for up to 5 s after its gap while another market was stale. That held the stops of accounts without a stale position too, and they were liquidated meanwhile
([third-engine-01](third-engine-01-liquidation-overtakes-waiting-stop.md)). It was undone, because one stale market then hurt more accounts than the bug does.

**Fix.** If the account has a position that is not live, a dry run finds whether the order would stop with `MARGIN`. Then that order alone is [deferred](../../docs/trading-rules.md#triggers), and is
retried after each price report or administration command. Retries use only the budget that due orders leave. A deferral moves no money and holds no margin, and every fill passes the same
check as before, so solvency is not affected. Clients see an untriggered order, which is no new state.

**Regression of that fix.** The 5 s for a partial fill counted only from the time at which the market resumed. If reports were slower than `indexTimeoutMs`, each one restarted them, and the stop waited until its
account was below the maintenance margin. Now the order's first deferral sets a deadline, which is in the snapshot. Only a retry that finds the mark recovered clears it. Not restarting the market's 5 s was rejected
without a trial: a stop that a second gap triggers would then get no wait.

**What is left.** An order that could fill in part waits only in the first 5 s after both its first deferral and the resumption of its own market, and only while its account meets the maintenance margin. A longer wait would withhold a fill that can prevent
a liquidation. Otherwise it takes that part, and the rest is cancelled with `MARGIN`. Keeping the rest needs an untriggered order with fills, which the web API, the archive and clients have never seen. That was not tried.
A stop with a limit that has fired and rests is an ordinary order, and has the cost of [kb04](kb04-margin-passed-beside-stale-position.md).

**Cost.** A partial fill can come 5 s later, plus the time to the next report, and its bids can be gone by then. A deferred stop does not fire if the mark has recovered at its retry. Each report retries the deferred orders,
at most 32 a batch; the time was not measured. State format 3 has one more field for the exchange, for each market and for each order condition.

**Tests.** `StopAfterOutageScenarioTest.stopSurvivesUntilThePriceOfTheAccountsOtherMarket` and ten more cases there failed before the fix. `DeferredTriggerDifferentialTest` compares the engines, and fails
if a retry ignores a clock step; its first generator did not find that. On real processes, a deferred stop survived checkpoints and a restart of all servers, and filled at the second market's price.
`secondGapInThePricesDoesNotExtendTheDeferralOfAPartialFill` and `reopeningTheMarketDoesNotExtendTheDeferralOfAPartialFill` failed without the deadline.
`StopAfterOutageScenarioTest.remainderOfAPartlyFilledStopSurvivesALastingStaleMarket` is the expected failure.
