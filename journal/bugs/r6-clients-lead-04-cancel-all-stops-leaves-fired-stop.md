# Cancelling all conditional orders leaves a stop that has fired

State: fixed.

A model tester showed it on real processes. `DELETE v1/algoOpenOrders` reported success, and a stop-limit that had fired and rested then traded.

**Cause.** The call selected only untriggered orders.

**Fix.** It cancels every open order with a trigger, as `DELETE v1/algoOrder` does. Such a stop is still listed by `v1/openOrders`, and not by `v1/openAlgoOrders`.

**Test.** `CallEffectTest.cancelsAStopThatHasFiredWithAllStops`.
