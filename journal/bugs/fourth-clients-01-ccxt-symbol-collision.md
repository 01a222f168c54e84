# fourth-clients-01: two symbols with one base asset are one market to CCXT

State: open.

Found by an independent model tester, on real processes.

**Symptom.** Symbols with the same base asset, such as `BTCUSDT` and `BTC-USDT`, are one market to CCXT, which sends orders and cancels to the later one.

**Cause.** `ExchangeInfo` removes the quote asset from each symbol, and nothing keeps the results unique.

**No fix was tried.**

**Test.** `MarketChangeTest.givesEachMarketItsOwnBaseAsset`, an expected failure.
