# kb23: a live subscriber gets a gap when a gateway or relay is lost

State: fixed.

Known from the load tests. The part that needs a very long replay is `kb23-long-replay`.

**How it showed.** On 4cf8e2c, with four gateways and restarted operators, a subscriber of a quiet market at gateway 2 got `ACTIVE 0`. When
gateway 0 was killed and gateway 1 paused, it got `GAP`, although no event was missing.

**Cause.** An operator's feed port knows a stream's sequence number only once the stream has had an event since the operator loaded its
snapshot. Such a stream started without a number. A relay keeps no positions, so it could not be resumed after the loss of a relay, and the
SDK could not resume it after the loss of its gateway. For the same reason a restarted operator answered a resume of a quiet stream with a gap.

**Fix.** If an operator's `StreamStart` has no number, and the shard has none or a gap is reported, the shard reads the number from that
operator's engine (`SequenceQuery`). The reply follows the events that it covers on the same link. The subscription is confirmed with that
number, or with that of an event that arrives first, and a gap is reported only if the numbers show one. This needs no new message, so it
works with older operators. In the same steps the subscriber now gets `ACTIVE 3` and no gap, as do the clients of the killed gateway that resume at another.

**Cost.** One query, and its round trip, for the first subscription of a quiet stream on a shard. Behind an older relay a stream can still start without a number.

**Tests.** `RelayTest.resumesAQuietMarketWithoutAGapWhenItsRelayIsLost`, `FeedContinuityTest.startsAndResumesAQuietStreamAtItsSequenceNumber`
and `repeatsARefusedSequenceQueryUntilAReplyOrAnEventArrives`.
