# A trailing stop has two trigger prices

State: open.

**Found by** a model tester, on real processes.

**How it showed.** `GET v1/order` gave the price at which it fired, 101.92. The history and the user data stream gave its activation price, 100.

**Cause.** Only the engine's queries have `extremePriceTicks`; an `OrderEvent` lacks it.

**Not tried yet.** The event needs that field under a new rules version, and the archive must store it.

**Test.** `ScriptedHistoryTest.reportsThePriceAtWhichATrailingStopFired`, which is expected to fail.
