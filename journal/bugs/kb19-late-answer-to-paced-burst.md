# kb19: A paced burst gets its unknown outcome after more than 1 s

State: open.

It was a documented limit of P10. The [audit](../audit.md) once measured an answer after 1.07 s, which was not traced.

**Symptom.** A binary client sends 1,000 orders at once, and the majority is lost 400 ms later. The last `OutcomeUnknown` comes 1.2 s after the burst.
The SDK and the web API count from the call, and are not affected.

**Cause.** The gateway starts the timeout of a request when it takes it from the paced connection.

No fix has been tried yet.

**Test.** `AccountBudgetTest.pacedBurstIsAnsweredWithinOneSecondWithoutAMajority`, an expected failure.
