# new-sdk-06: the reply to one Subscribe confirms or rejects a later one

State: fixed.

A lead of an independent model tester, reproduced in a unit test.

**How it showed.** After `subscribe`, `unsubscribe` and `subscribe` within one round trip, the first reply started or rejected the second
subscription. A blocking call returned before its stream ran, and the listener got events of the first stream and then an unmarked gap.

**Cause.** A `SubscriptionReply` named only the feed and the market. Counting replies cannot replace that: a `Subscribe` that is replaced
before its start gets none, and a running stream can get more.

**Fix.** The reply carries `subscribeNumber`, the ordinal of its `Subscribe` on the connection. The SDK ignores a reply with another number,
and the events before its own.

**Rejected.** An id in `Subscribe`: older gateways refuse an extended request.

**Cost.** The reply grows by 8 bytes in schema version 3, which older readers skip. With a gateway of an earlier release, the SDK behaves as before.

**Tests.** `SubscriptionTest.ignoresTheReplyToAnEarlierSubscribe` and `FeedContinuityTest.numbersEachReplyByTheSubscribeThatItConcerns`.
