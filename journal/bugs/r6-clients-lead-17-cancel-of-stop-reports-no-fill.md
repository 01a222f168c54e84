# CCXT's cancel of a partly filled stop reports no fill

State: fixed.

A model tester showed it on real processes: `filled` was 0 after 7 of 10 had traded.

**Cause.** The reply had only Binance's fields, and on Binance such an order has no fills.

**Fix.** The reply for a stop with fills has `executedQty` and `algoStatus`. A key that may not read gets them only if the call names `symbol`.

**Test.** `CallEffectTest.reportsTheFillsOfACancelledStopAlsoToAResentCall`.
