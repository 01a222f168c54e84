# lead-stop-cancelled: a stop order is cancelled with `MARGIN` after an outage

State: fixed.

An independent model tester read it in the code, and a scenario test confirmed it. The fix of kb04 had caused it, and was never released.

**How it showed.** An account had leveraged positions in two markets, and a stop in the first. After an outage the first market's price came first and triggered the stop, which was cancelled without a fill.

**Cause.** The second market was still stale, so its position needed full collateral, and the account could close the first only at the index or better.

**Fix.** When a stale index becomes fresh, that market's triggers wait while another open market with positions is stale: for 5 s at most, and at most half of the index timeout, so that the market is still live
afterwards. Keeping a failed stop untriggered was rejected, because every price report would then try all of them again. A market that stays stale for longer has the documented limit of kb04.

**Cost.** Stops can fire up to 5 s later after a gap in their own market's prices. One more field for each market in the snapshot.

**Test.** `StopAfterOutageScenarioTest`.
