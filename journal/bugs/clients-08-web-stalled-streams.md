# clients-08-web: a gateway that is cut off keeps its WebSocket streams open

State: fixed.

Found by an independent model tester.

**How it showed.** For 60 s a gateway reached no operator while the exchange traded. Its depth and user data streams were open and
silent, like those of a quiet market.

**Cause.** Nothing in the web API checked that a silent feed had no events.

**Fix.** `FeedMonitor` checks each feed that has subscribers every 2 s. If it was silent, a linearizable read gives its last sequence
number. Five checks without an event, and without a read that shows that none is missing, close its streams. That covers a gateway
that is cut off, and equally a frozen relay or follower while the leader is reachable, which a check of the leader alone would miss.

**Cost.** One read every 4 s for each key with a quiet user data stream, from the account's budget, and one for all quiet markets.
Streams also close after 10 s without a majority, because a gateway cannot tell that from being cut off.

**Test.** `StreamDeliveryTest.closesStalledStreamsAndKeepsQuietOnes`.
