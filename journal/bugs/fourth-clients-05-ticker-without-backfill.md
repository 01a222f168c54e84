# fourth-clients-05: the ticker is served before its backfill

State: fixed.

Found by an independent model tester, on real processes.

**Symptom.** A gateway that starts while the archive is down omits earlier trades from the 24-hour ticker, until up to 60 s after the archive is back.

**Cause.** `Tickers` serves its statistics before a backfill has succeeded, and repeats a refused one only after a minute.

**Fix.** A market has no ticker before the feed of fills has started, and from each gap until its backfill is complete: the call is refused with -1008, and the streams send nothing. A failed backfill is repeated after 1 s, for the incomplete markets only. An exchange without an archive serves the feed's trades as before.

**Rejected.** Merging the present minute from the archive's single trades would avoid the wait for its candle, but reads up to a minute of all trades at each restart.

**Cost.** After a gap, the ticker of a market that has traded in the present minute is refused until that minute ends, and every ticker while no archive answers. A call for all markets is refused if one is. `ticker/price` and `ticker/bookTicker` are unaffected.

**Test.** `TickerTest.servesNoPartialVolumeWhileTheArchiveDoesNotAnswer`, `refusesTheTickerUntilARefusedBackfillHasBeenRepeated`, `refusesTheTickerUntilTheEndOfAMinuteWithMissedTrades`.
