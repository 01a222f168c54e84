# fifth-clients-04: `watchBook` throws its callback's exception, and keeps the callback

State: fixed.

Found by an independent model tester, on real processes.

**How it showed.** A second callback for a complete book threw at its first call. `watchBook` threw too, yet the callback got every later update.

**Cause.** `BookSynchronizer.addUpdateHandler` made that call without the guard of the later calls.

**Fix.** It uses the same guard, which logs the exception.

**Cost.** None.

**Test.** `StreamConsumersTest.doesNotPropagateTheExceptionOfACallbackForACompleteBook`.
