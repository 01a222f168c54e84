# clients-05-rejection-limit: a rejection beyond an account's limit is remembered for only a minute

State: open.

This is what remains of clients-05. It now also needs a delay of over a minute inside a gateway.

**How it shows.** An account has `10 * maxOpenOrders` rejected web orders within 10 minutes (1,000,000 by default), or 256 while 2^25 are kept in all. A further order
is rejected, and an earlier attempt of it that was delayed in another gateway then executes.

**Cause.** The state is bounded, so that rejection was not kept.

**Partial fix.** It is kept for a minute, in a queue that only the request rate bounds. A gateway refuses a signature that is over 5 s old, and a request expires
5 s after the gateway takes it in. So an attempt that waits in the network, in a socket or in the input queue cannot outlive its rejection.

**What remains.** Nothing bounds the time between those two checks. An attempt still executes if its gateway stops for over a minute after it has checked the
signature and before it queues the request. To end that, the web API must derive each request's expiry from its signed timestamp.

**Attempts.** Refusing all web orders at the limit locked the account out for up to 10 minutes, even from closing a position (new-web-03). Forgetting the oldest
rejection only moves the failure to that order.

**Cost.** 128 bytes for a minute for each such rejection.

**Tests.** `KnownOrderScenarioTest.delayedAttemptGetsARejectionThatWasBeyondTheLimit` failed before the change.
`attemptThatIsDelayedForOverAMinuteGetsARejectionThatWasBeyondTheLimit` shows the rest, as an expected failure.
