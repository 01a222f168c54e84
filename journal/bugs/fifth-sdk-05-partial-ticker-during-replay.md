# fifth-sdk-05: a restarted gateway serves a partial ticker while fills are replayed

State: fixed.

Found by an independent model tester, on real processes.

**Symptom.** After 60,000 trades, a gateway started while the operators were paused. In 2 of 13 starts it answered `count=55031` or `56878`, for under 0.1 s.

**Cause.** If an operator can replay every fill, there is no gap and no backfill. `Tickers.handleFeedStart` enables the ticker at the subscription's reply, before the replayed fills have arrived.

**Fix.** At each start of the feed, `Tickers` reads the input position, and refuses the ticker until the feed reports that position.

**Rejected.** A backfill at every start would instead refuse active markets for up to a minute, and does not help without an archive.

**Test.** `TickerTest.servesNoPartialVolumeWhileTheFeedReplaysFills`.
