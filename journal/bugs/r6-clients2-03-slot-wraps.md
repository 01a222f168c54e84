# Slot 65,536 takes over the session of slot 0

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A client on slot 65,536 ended the session on slot 0.

**Cause.** The login has 16 bits for the slot, and the SDK did not check its range.

**Fix.** `SessionOptions` refuses a slot outside 0 to 65,535.

**Cost.** None.

**Test.** `SubscriptionTest.refusesASlotThatTheLoginWouldTruncate`.
