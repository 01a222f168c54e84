# third-money-02: CCXT's `watchMyTrades` and `watchMyLiquidations` omit forced fills

State: fixed.

Found by two independent model testers.

**How it showed.** After a liquidation, deleveraging or settlement, `fetchMyTrades` listed the fill and `watchMyTrades` did not. `watchMyLiquidations` never returned.

**Cause.** The user data stream gave a forced fill the execution type `CALCULATED`, which Binance documents for liquidations, and the order type `MARKET`. CCXT 4.5.92 takes only
`TRADE` for a trade, and only the order type `LIQUIDATION` for a liquidation.

**Fix.** The stream uses those two values, and the client order id that `forceOrders` has.

**Cost.** A program that looks for `CALCULATED`, which the manual never named, must look at the order id 0. Forced fills have no other order id, so `watchOrders` still merges them.

**Tests.** `OrderUpdateTest.reportsAForcedFillAsATrade` and `namesTheKindOfAForcedFill`; "watches both sides of a deleveraging" in `ccxt-scenarios.js`.
