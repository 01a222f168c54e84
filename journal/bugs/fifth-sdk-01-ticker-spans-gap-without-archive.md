# fifth-sdk-01: without an archive, the ticker spans a gap of the feed

State: fixed.

Found by an independent model tester, on real processes.

**Symptom.** In an exchange without an archive, a gateway that was paused during 150,000 trades answered `count=110` instead of 150,110, with an `openTime` from before the pause.

**Cause.** `Tickers` limited the window only for the gaps in an archive's page, so without an archive the buckets from before a gap of the feed still counted.

**Fix.** Without an archive, a gap that follows a fill excludes all earlier buckets, and the bucket of the next fill, which may be partial.

**Rejected.** Limiting the window when the backfill is refused would serve the old buckets from a later gap until its refusal.

**Cost.** After such a gap, the ticker shows no volume until the minute of the next fill has ended.

**Test.** `TickerTest.startsAfterEachGapOfTheFeedIfTheExchangeHasNoArchive`.
