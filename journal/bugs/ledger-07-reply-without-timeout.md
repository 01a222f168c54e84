# ledger-07: A reply that stops in its body blocks the reader forever

State: fixed.

**Found by** an independent model tester, and by a model reviewer (review-03).

**Symptom.** The registry's host lost power while it sent a page of deposits. The leader's poller never returned, so confirmed
deposits were not credited. A registry that caught up from its mirror hung in the same way.

**Cause.** On JDK 25, `HttpRequest.timeout` ends when the headers arrive. `JsonHttpClient` had no other limit.

**Fix.** `TimedBodySubscriber` fails the body at a deadline and closes the connection. The deadline grows with the declared length,
because a fixed 5 s would never let a journal page of 64 MiB cross a slow link. The load generator's `LeaderPoller` had the same
mistake. `StatusClient` and `WebWarmUp` already limited the whole call.

`sendAsync(...).get(timeout)` was the alternative. It completes in the common pool, and cannot take the length into account.

**Cost.** A link slower than 256 kB/s can fail a large page.

**Test.** `StalledResponseTest`.
