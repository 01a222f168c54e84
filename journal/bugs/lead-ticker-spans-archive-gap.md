# lead-ticker-spans-archive-gap: the 24-hour ticker ignores a gap in the archive

State: fixed.

An independent model tester read it in the code. A unit test reproduced it.

**How it showed.** A gateway that filled its ticker from an archive with a hole reported a volume and prices for a period of which it lacked a part.

**Cause.** The backfill ignored the gaps that each page of candles names.

**Fix.** The window starts after a period that both the archive and the gateway's feed lack, as the lists of the history do. `openTime` shows it.

**Cost.** That gateway's ticker covers less than 24 hours, for up to a day.

**Test.** `TickerTest.startsAfterAPeriodThatBothTheFeedAndTheArchiveLack` and `ignoresAGapOfTheArchiveThatTheFeedHasCovered`.
