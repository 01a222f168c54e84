# A trailing stop has two trigger prices

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `GET v1/order` gave the price at which it fired, 101.92. The history and the user data stream gave its activation price, 100.

**Cause.** Only the engine's queries had `extremePriceTicks`; an `OrderEvent` lacked it.

**Fix.** Under rules version 6 the event has that field. The archive, the SDK and the web API take the firing price from it. Orders that ended under earlier rules keep their activation price.

**Cost.** Four bytes in each event of an order with stop terms.

**Test.** `ScriptedHistoryTest.reportsThePriceAtWhichATrailingStopFired` failed before the fix.
