# The 24-hour ticker covers less than a day without a mark

State: open.

**Found by** a model tester, on real processes.

**How it showed.** Without an archive, the ticker had `count` 0 after a restart although a trade was minutes old.

**Cause.** `Tickers` starts the window after a period that the feed and the archive both lack, and never widens it again.

**Not tried yet.** A refusal would take the ticker away for a day, also from clients that need only its last price. A mark in the reply and in the streams, and a repeated backfill, would avoid that.

**Test.** `TickerTest.coversTheWholeDayOnceTheArchiveHasFilledItsGap`, which is expected to fail. It shows the case of a filled gap.
