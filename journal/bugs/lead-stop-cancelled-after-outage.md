# lead-stop-cancelled: a stop order is cancelled with `MARGIN` after a gap in the prices

State: open.

An independent model tester read it in the code, and a scenario test confirmed it. It is a cost of the fix of kb04, so rules version 3 does not have it.

**How it shows.** An account has leveraged positions in two markets, and a stop in the first. After a gap in the prices, the first market's report comes in an earlier batch and triggers the stop, which is cancelled
without a fill. It does not happen if one command reports both markets.

**Cause.** The second market is still stale, so its position needs full collateral, and the account can close the first only at the index or better. Without that rule, the collateral can be passed to a colluder.

**Failed attempt.** A market's triggers waited for up to 5 s after its gap while another market was stale. That held the stops of accounts without a stale position too, and they were liquidated meanwhile
([third-engine-01](third-engine-01-liquidation-overtakes-waiting-stop.md)). It was undone, because one stale market then hurt more accounts than the bug does.

**What is left to try.** Only the affected orders must wait. A search that passes them reads each account in every batch, so they need a state of their own: triggered, but queued until the other market is live.

**Cost.** None.

**Test.** `StopAfterOutageScenarioTest.stopSurvivesUntilThePriceOfTheAccountsOtherMarket` is the expected failure.
