# new-sdk-03: the SDK drops the snapshot of the latest subscribeDepth call

State: fixed.

Found by an independent model tester. A regression of 22c2ef0a, never released.

**How it showed.** After `subscribeDepth` for 1 level and at once for 10, the listener got only the snapshot with 1 level.

**Cause.** Both snapshots have one sequence number, and the filter for the snapshots of a previous gateway dropped the second.

**Fix.** A snapshot with the last sequence number is a duplicate only if it also has the same length, and so the same levels.

**Cost.** None.

**Test.** `AsyncSessionTest.deliversTheDepthOfAReplacingSubscriptionAtTheSameSequence`.
