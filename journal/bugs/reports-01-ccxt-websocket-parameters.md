# reports-01: CCXT's orders over WebSocket are refused with its own parameters

State: fixed.

Found by an independent model tester.

**How it showed.** `createOrderWs` with `clientOrderId`, `postOnly` or `stopLossPrice` was error -1104.

**Cause.** CCXT sends those parameters beside their translation, and an unknown parameter is refused.

**Fix.** `CcxtParameters` accepts each of them if the parsed order observes it, so none is ignored silently. `timeInForce=PO` means `GTX`.

**Cost.** None.

**Tests.** `ClientCompatibilityTest`, and "takes CCXT's own order parameters over WebSocket" with CCXT.
