# new-clients-05: a depth subscription starts with an old snapshot

State: fixed.

Found by an independent model tester.

**How it showed.** Beside a subscriber with an interval of 60 s, one with 20 ms first got a book that was 5 s old.

**Cause.** `DepthFeed.subscribe` sent the cached snapshot whatever its age.

**Fix.** A subscriber gets no snapshot that was queried more than its own query interval before it subscribed. The shard queries again, and sends that reply.

**Cost.** Such a first snapshot waits for one query.

**Test.** `FeedContinuityTest.startsADepthSubscriptionWithASnapshotOfItsOwnInterval`. The reproduction's first sequence was 6, as in its control.
