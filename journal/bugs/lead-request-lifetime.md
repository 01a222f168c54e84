# lead-request-lifetime: a request that is stamped during a wrong clock step keeps that step as its lifetime

State: open.

An independent model tester suspected it, and a scenario test confirmed it.

**How it shows.** Most clocks step forward by an hour. A request gets its expiry, 5 s after the stepped time, and is delayed in a paused gateway. The step is undone. The request can then execute for an hour.
It still executes at most once, in order, and only on its session's present connection.

**Cause.** Clients and gateways stamp requests with the leader's `latest`, and `expiresAtMs` is an absolute time.

**Options.** No fix has been built. Stamping with `earliest` expires every request during a step, which stops trading for up to 10 minutes after each suspension. The engine cannot shorten such an expiry after the undo,
because the same bytes are a request that a client gave a lifetime of an hour. A fix needs a request to name the time at which it was stamped, which clients of the releases do not send.

**Cost.** None.

**Test.** `ClockScenarioTest.requestThatWasStampedDuringAnUndoneStepExpiresAfterItsLifetime` is the expected failure.
