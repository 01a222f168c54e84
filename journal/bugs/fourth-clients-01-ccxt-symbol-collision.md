# fourth-clients-01: two symbols with one base asset are one market to CCXT

State: fixed.

Found by an independent model tester, on real processes.

**Symptom.** Symbols with the same base asset, such as `BTCUSDT` and `BTC-USDT`, are one market to CCXT, which sends orders and cancels to the later one.

**Cause.** `ExchangeInfo` removes the quote asset from each symbol, and nothing keeps the results unique.

**Fix.** Base assets are assigned in the order of the market ids, and one that is taken gets `_<market id>` appended until it is unique. The comparison is CCXT's: in upper case, and with its aliases, such as `XBT` for `BTC`. A delisted market keeps its name.

`SOL/USDT` keeps the base asset `SOL/`. CCXT placed, listed and cancelled orders as `SOL//USDT:USDT` on real processes, and another name would break such programs.

**Cost.** Where two markets already collide, the CCXT symbol moves from the later to the earlier one. A market records no time of listing, so one that the SDK listed with an unused lower id took the name. Rules version 5 at first rejected such a listing, so id 2,048 blocked all later ones. It now numbers the listings, and names follow that order. A suffix derived from the symbol alone would have renamed markets in use.

**Test.** `MarketChangeTest.givesEachMarketItsOwnBaseAsset`, `keepsEachBaseAssetWhenLaterMarketsAreListed`.
