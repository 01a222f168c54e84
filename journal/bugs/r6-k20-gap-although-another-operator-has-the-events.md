# A feed has a gap although another operator has the events

State: fixed.

It was a documented limit, which a review by a model listed as a bug. [Benchmarks](../final-measurements.md) had 1,643 marked gaps at 1,000,000 messages a second and above, and an upgrade under load had 115.

**Cause.** A gateway asks only its present source for [pages](../feed-cursors.md). A source that has restarted, or has overwritten the events, refuses them.

**Fix.** A page that the source refuses goes to each other answering operator in turn, and after a handoff also to those of the old cluster, over links that close after 10 s without use.
A page without an event, and a link that is silent for 1 s, count as refusals. Only the last refusal causes a `GAP`.

**Cost.** A true gap is reported one round trip for each operator later, and after their handshakes. Each page of a long replay first asks the source. A gateway reads no archive, so events that no operator holds remain a gap.

**Test.** `FeedTest.resumesFromAnotherOperatorWhenItsSourceLacksTheEvents` and `passesOverAnOperatorThatCannotServeThePage`. Two tests of gaps now remove the events from every operator, and one counts the subscriptions of all.
