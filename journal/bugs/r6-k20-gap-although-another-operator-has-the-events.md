# A feed has a gap although another operator has the events

State: open.

It was a documented limit, which a review by a model listed as a bug. [Benchmarks](../final-measurements.md) had 1,643 marked gaps at 1,000,000 messages a second and above, and an upgrade under load had 115.

**Cause.** A gateway asks only its present source for [pages](../feed-cursors.md). A source that has restarted, or has overwritten the events, refuses them.

**What a fix needs.** No fix was built. The gateway must ask the other operators, and then an archive. The test covers only the other operators.

**Test.** `FeedTest.resumesFromAnotherOperatorWhenItsSourceLacksTheEvents`, an expected failure.
