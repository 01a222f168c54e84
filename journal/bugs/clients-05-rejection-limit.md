# clients-05-rejection-limit: a rejection beyond an account's limit is remembered for only a minute

State: fixed.

This is what remained of clients-05, which an independent model tester found.

**How it showed.** An account had `10 * maxOpenOrders` rejected web orders within 10 minutes, or memory was short. A further order
was rejected, and an earlier attempt of it that was delayed in another gateway for over a minute then executed.

**Cause.** The state is bounded, so that rejection was kept for only a minute.

**Fix.** Every rejection is kept for 10 minutes. When there is no room for one, the order is refused and not rejected, and a refusal says nothing about other attempts
([found-last-01](found-last-01-web-orders-fill-memory-limit.md)). The limit by `maxOpenOrders` and the second queue are gone, because memory pressure now bounds rejections.
An attempt that is delayed for over 10 minutes is a late retry, which is [kb05](kb05-reused-and-late-ids.md).

**Attempts.** Refusing all web orders at the limit locked the account out for up to 10 minutes, even from closing a position (new-web-03). Forgetting the oldest
rejection only moves the failure to that order. The queue of one minute left the failure above.

**Cost.** At the limit, a program sees -1008 in place of the reason for a rejection. Below 75% of `max_state_bytes`, only its request rate and the total of 2^25 bound an account's rejections.

**Tests.** `KnownOrderScenarioTest.attemptThatIsDelayedForOverAMinuteGetsARejectionThatWasBeyondTheLimit` and `limitOfOpenOrdersDoesNotShortenTheRetentionOfRejections`;
`MemoryPressureScenarioTest.rejectionOfAWebOrderIsKeptForTenMinutes`.
