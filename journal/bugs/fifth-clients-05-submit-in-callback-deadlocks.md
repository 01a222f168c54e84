# fifth-clients-05: `ExchangeClient.submit` in a callback deadlocks the client

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** After `submit` in a book callback, the client's thread stopped. Other threads' cancels and `close()` never returned.

**Cause.** `submit` queued a task for the client's thread and waited for it, also on that thread. So did every blocking method.

**Fix.** On that thread `submit` runs at once, and the blocking methods throw `IllegalStateException` before they send anything.

**Tests.** `ExchangeClientTest.submitsFromTheClientsThread` and `refusesBlockingCallsOnTheClientsThread`.
