# A ticker stays partial after the first archive is added

State: fixed.

**Found by** a model tester.

**How it showed.** By reading, and then in the test: the ticker kept `isPartial` and omitted the trades that the archive had supplied.

**Cause.** `Tickers` took a `NO_ARCHIVE` as final, although gateways now learn of added archives.

**Fix.** A page of candles ends that state.

**Cost.** None.

**Test.** `TickerTest.coversTheWholeDayOnceTheExchangeHasAnArchive`.
