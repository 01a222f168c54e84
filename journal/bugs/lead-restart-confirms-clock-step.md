# lead-restart-confirms-step: a rolling restart confirms a step of the clocks early

State: fixed.

An independent model tester read it in the code, and a unit test confirmed it.

**How it showed.** An operator that started during an unconfirmed step reported the stepped time as confirmed. After two such restarts the median would follow, and orders would be cancelled for a step that
might yet be undone.

**Cause.** A step shows only against the monotonic clock of a running process.

**Fix.** When a starting operator first has the times of peers that form a majority, it counts its difference from the median as a step that has just happened. That moves its own sample onto the median, so it
cannot move the median. If a majority starts together, no such peers exist, and a step is the same input as an outage.

**Cost.** Restarts of most operators during a right step delay its confirmation by up to one more period, at most 10 minutes.

**Test.** `LogClockTest.operatorThatStartsDuringAStepConfirmsItOnlyAfterItHasLasted`.
