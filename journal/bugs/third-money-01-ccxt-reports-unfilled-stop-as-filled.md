# third-money-01: CCXT reports a stop that traded nothing as filled

State: fixed.

Found by an independent model tester.

**How it showed.** A stop fired and then rested, expired or was cancelled. `watchOrders` returned it as `closed` and completely filled, until the next update.
`fetchOrder` with `trigger` gave `closed` and no fill, whatever had happened.

**Cause.** Binance's algo order ends when it places a second order, so CCXT maps `TRIGGERED` and `FINISHED` to `closed`, and assumes a complete fill if the update has no filled quantity.
Here both have one id, so the update of the algo order overwrote that of the order.

**Fix.** The algo status follows the order: `TRIGGERING`, which CCXT maps to `open`, while it rests, and `FINISHED` only when it is filled. An algo order has the fields of its execution, and its
update follows those of the order, so that a status never goes back.

**Cost.** A program that waits for `TRIGGERED`, or for `FINISHED` of an unfilled order, must accept the other values. The manual named none of them.

**Test.** `OrderUpdateTest.algoUpdateOfAFiredStopAgreesWithItsOrder`.
