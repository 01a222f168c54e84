# fourth-record-02: an exception of a book callback drops an event

State: fixed.

Found by an independent model tester.

**Symptom.** A `watchBook` callback threw once, and the listener of `subscribe` missed that event without a gap.

**Cause.** The exception ended the dispatch after the sequence number had advanced.

**Fix.** `ListenerCalls` logs the exception of each book callback, as for the account stream. It also guards the `onSubscription` that precedes a gap notice, which has no test.

**Cost.** None measured.

**Tests.** `AsyncSessionTest.deliversAnEventToTheOtherConsumersIfABookCallbackThrows`.
