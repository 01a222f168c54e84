# kb19: A paced burst gets its unknown outcome after more than 1 s

State: fixed.

It was a documented limit of P10. The [audit](../audit.md) once measured an answer after 1.07 s, which was not traced.

**Symptom.** A binary client sent 1,000 orders at once, and the majority was lost 400 ms later. The last `OutcomeUnknown` came 1.2 s after the burst.
The SDK and the web API count from the call, and were not affected.

**Cause.** The gateway started the timeout of a request when it took it from the paced connection.

**Fix.** `InputThrottle` tracks a burst from its first pause until the connection has no unread frame. All its requests time out `hold_timeout_ms` after that
pause. Pacing ends 100 ms earlier, so that the last requests are read in time and can still get their results.

**Cost.** After 700 ms the rest of a burst is limited only by the token bucket, which then holds at most 30% of the account's rate for ordinary orders. So a burst
of more than 1.7 times the rate limit gets `RATE_LIMITED` for the excess; before, up to twice the limit was spread over a second. A request that joins a running burst can be reported as unknown early.

**Tests.** `AccountBudgetTest`: `pacedBurstIsAnsweredWithinOneSecondWithoutAMajority`, `everyRequestOfAPacedBurstGetsOneAnswerWithinOneSecond` and `requestAfterAPacedBurstHasItsOwnTimeout`.
