# lead-restart-confirms-step: a rolling restart confirms a step of the clocks early

State: fixed.

An independent model tester read it in the code, and a unit test confirmed it.

**How it showed.** An operator that started during an unconfirmed step reported the stepped time as confirmed. After two such restarts the median would follow, and orders would be cancelled for a step that
might yet be undone.

**Cause.** A step shows only against the monotonic clock of a running process.

**Fix.** When a starting operator first knows a time on which a majority of all operators agrees, it counts its difference from that as a step that has just happened. That majority decides the median anyway.
The first version used the median of the known clocks ([third-engine-04](third-engine-04-restart-adopts-minority-clock.md)). If a majority starts together, no such peers exist, and a step is the same input as an outage.

**Cost.** Restarts of most operators during a right step delay its confirmation by up to one more period, at most 10 minutes.

**Test.** `LogClockTest.operatorThatStartsDuringAStepConfirmsItOnlyAfterItHasLasted`.
