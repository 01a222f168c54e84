# lead-forced-fills-not-watched: CCXT's `watchMyTrades` omits deleveraging and liquidations

State: fixed.

Found by an independent model tester.

**How it showed.** A deleveraged account's position changed, and `fetchMyTrades` listed the fill, but `watchMyTrades` did not.

**Cause.** The user data stream gave both kinds of forced fill the execution type `CALCULATED`, which Binance documents for liquidations. CCXT 4.5.92 takes only `TRADE` for a trade.

**Fix.** They are `TRADE`, as every other fill. The order id 0 and the client order id still mark them.

**Cost.** A program that looks for `CALCULATED`, which the manual never named, must look at the client order id.

**Tests.** `OrderUpdateTest.reportsAForcedFillAsATrade`, and "watches both sides of a deleveraging" in `ccxt-scenarios.js`.
