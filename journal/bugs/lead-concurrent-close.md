# lead-concurrent-close: `close()` throws when two threads call it

State: fixed.

Found by a review of the SDK's shared state, which an independent model tester had listed as not tried.

**How it showed.** With 16 threads that closed one `ExchangeClient`, one got `Refused: NOT_CONNECTED` in 6 of 20 rounds.

**Cause.** The thread could stop between the check and the submission of the task that closes the session.

**Fix.** That refusal is ignored once the thread has stopped.

**Cost.** None.

**Test.** `ExchangeClientTest.closeFromSeveralThreadsThrowsNothingAndEndsEveryCall`.
