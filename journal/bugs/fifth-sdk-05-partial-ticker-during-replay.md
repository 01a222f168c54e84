# fifth-sdk-05: a restarted gateway serves a partial ticker while fills are replayed

State: open.

Found by an independent model tester, on real processes.

**Symptom.** After 60,000 trades, a gateway started while the operators were paused. In 2 of 13 starts it answered `count=55031` or `56878`, for under 0.1 s.

**Cause.** If an operator can replay every fill, there is no gap and no backfill. `Tickers.handleFeedStart` enables the ticker at the subscription's reply, before the replayed fills have arrived.

**Not fixed.** No fix was attempted. `Tickers` needs to know where the replay ends. A backfill at every start would instead refuse active markets for up to a minute, and does not help without an archive.

**Test.** `TickerTest.servesNoPartialVolumeWhileTheFeedReplaysFills`, an expected failure. With a fix, its scripted shard must also announce the replay's end.
