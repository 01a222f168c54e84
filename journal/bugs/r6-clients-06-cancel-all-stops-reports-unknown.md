# `DELETE v1/algoOpenOrders` reports a missing scope as an unknown outcome

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A key without `trade` got -1007 and "Repeat the call" for ever.

**Cause.** Each cancel's outcome was reduced to a boolean.

**Fix.** If no cancel took or may take effect, the call fails with the first error.

**Cost.** None.

**Test.** `CallEffectTest.reportsWhyNoStopWasCancelled`.
