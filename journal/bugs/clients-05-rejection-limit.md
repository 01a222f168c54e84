# clients-05-rejection-limit: a rejection beyond an account's limit is not remembered

State: open.

This is what remains of clients-05.

**How it shows.** An account has `10 * maxOpenOrders` rejected web orders within 10 minutes (1,000,000 by default), or 256 while 2^25 are kept in all. A further order
is rejected, and an earlier attempt of it that was delayed in another gateway then executes.

**Cause.** The state is bounded, so that rejection is not kept.

**Attempts.** Refusing all web orders at the limit locked the account out for up to 10 minutes, even from closing a position (new-web-03). Forgetting the oldest
rejection only moves the failure to that order.

**Test.** `KnownOrderScenarioTest.delayedAttemptGetsARejectionThatWasBeyondTheLimit` is an expected failure.
