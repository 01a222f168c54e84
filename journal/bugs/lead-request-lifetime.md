# lead-request-lifetime: a request that is stamped during a wrong clock step keeps that step as its lifetime

State: fixed.

An independent model tester suspected it, and a scenario test confirmed it.

**How it shows.** Most clocks step forward by an hour. A request gets its expiry, 5 s after the stepped time, and is delayed in a paused gateway. The step is undone. The request can then execute for an hour.
It still executes at most once, in order, and only on its session's present connection.

**Cause.** Clients and gateways stamp requests with the leader's `latest`, and `expiresAtMs` is an absolute time.

**Fix.** Under rules version 5, gateways and the SDK stamp requests with [request time](../steady-time.md#request-lifetimes), which never goes back.

**Cost.** One field in three messages. A positive `expiresAtMs`, which earlier SDKs send, is still a wall time.

**Tests.** `ClockScenarioTest.requestThatWasStampedDuringAnUndoneStepExpiresAfterItsLifetime` and `SteadyTimeTest.requestThatWaitsInAGatewayWhileAStepIsUndoneExpiresAfterItsLifetime`.
