# found-last-01: rejected web orders fill the memory limit

State: fixed.

An independent model tester found it on real processes. It is what remained of [kb21](kb21-state-exceeds-memory.md).

**How it showed.** One account without funds sent 900 reduce-only REST orders a second. Their rejections took 4.3 times a `max_state_bytes` of 2 MB within 70 s, and other accounts' orders
and withdrawals were refused.

**Cause.** Each rejected or closed web order takes 136 bytes for 10 minutes, and memory pressure limited neither. That is 82 MB for an account at the default rate.

**Fix.** A rejection must be kept, because it promises that no other attempt executes (clients-05). A refusal promises nothing about other attempts, so it needs no record.
Under pressure the engine answers `NOT_EXECUTED`, which the SDK and the web API of every release treat as a refusal, to a web order that would be its account's 257th rejection, or
that follows 256 closed orders placed under pressure. An order that can reduce a position may follow 1,024. So pressure leaves an account about 175 KB.

**Attempts.** Keeping a rejection for only a minute under pressure still left 8 MB for an account, did nothing for closed orders, and let a delayed attempt execute. A limit on all closed
orders would keep an account that was busy before the pressure from closing a position (new-web-03), so an attribute marks the orders that count. A lower rate at the gateways
would need a new status field, and would grow with their number.

**Cost.** From 75% of `max_state_bytes`, an account gets only 256 web orders in 10 minutes. One that has used 1,024 must close its position through the binary protocol, or wait.
A return to rules version 3 reads every order record once, to clear the attribute.

**Tests.** `GlobalLimitsTest.webOrdersOfOneAccountStopGrowingTheStateUnderMemoryPressure`, and `MemoryPressureScenarioTest.rejectionThatCannotBeKeptIsARefusal` with the three after it.
