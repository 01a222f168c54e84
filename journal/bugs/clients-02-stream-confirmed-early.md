# clients-02: a WebSocket stream misses its first events

State: fixed.

Found by two independent model testers (also as record-04).

**How it showed.** A user data stream lacked the fill of an order that was sent after the WebSocket had opened. A trade stream
lacked a trade that followed the reply to `SUBSCRIBE`. Both stayed open.

**Cause.** Status 101 preceded the start of the URL's streams, and `SUBSCRIBE` was answered when the feed's subscription had only
been sent.

**Fix.** Every source of events has a `FeedMonitor`, whose start completes when the gateway confirms the subscription, or for depth
with the first snapshot. Both confirmations wait for it. Events from before the handshake are kept and sent after it. An unused feed is
stopped by a periodic check and only after its start, so that the reply to an old subscription cannot confirm a new one.

**Cost.** Opening a stream takes a round trip to an operator, and a login if the key has no session. A stream that cannot start
is an error or a close, after up to 6 s.

**Tests.** `StreamDeliveryTest.deliversTheFirstEventAfterTheUpgrade` and `deliversTheFirstTradeAfterTheReplyToSubscribe`.
