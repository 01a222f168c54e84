# third-money-03: CCXT shows a wrong fee of an order and a wrong initial margin

State: fixed.

Found by an independent model tester.

**How it showed.** `watchOrders` gave the fee 0 for six fills that cost 0.15. `fetchPositions` gave the initial margin 150 for a position in the second tier that needs 450.

**Cause.** Without `quotePrecision`, CCXT rounds fees to the price tick. It divides a position's notional by `leverage`, which was always that of the first tier.

**Fix.** `exchangeInfo` has `quotePrecision`. A position has `initialMargin` and `maintMargin`, and in version 3 no `leverage` beyond the first tier, so that CCXT reads the former.
CCXT computes its `maintenanceMargin` from the brackets without their `cum`, as it does for Binance; no reply can correct that.

**Cost.** CCXT's `leverage` of such a position is undefined, as it always is for Binance.

**Tests.** `MarketChangeTest.reportsThePositionsMarginsAndOnlyALeverageThatApplies` and `namesThePrecisionOfTheQuoteAsset`.
