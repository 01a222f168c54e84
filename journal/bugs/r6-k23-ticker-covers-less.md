# The 24-hour ticker covers less than a day without a mark

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Without an archive, the ticker had `count` 0 after a restart although a trade was minutes old.

**Cause.** `Tickers` started the window after a period that the feed and the archive both lacked, and never widened it again.

**Fix.** It keeps the missing periods of each market, and reads the archive again every 5 s. Until they are filled or a day old, the reply and the streams have `"isPartial": true`.

**Rejected.** A refusal would take the ticker away for a day, also from clients that need only its last price.

**Cost.** One read of a market's candles every 5 s while a gap lasts.

The tester's script accepts only the trade or a refusal, so it still reports the bug. A copy that also accepts the mark, which the tester had proposed, does not.

**Test.** `TickerTest.coversTheWholeDayOnceTheArchiveHasFilledItsGap`, `marksAPartialDayUntilItHasReadTheFilledGap` and `servesTheTradesOfTheFeedIfTheExchangeHasNoArchive`.
