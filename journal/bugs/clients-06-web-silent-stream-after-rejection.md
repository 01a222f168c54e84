# clients-06-web: a WebSocket stream stays open after its feed has ended

State: fixed.

Found by an independent model tester. The same fault of the user data stream was found by reading.

**How it showed.** A follower that lagged behind a market's listing rejected the depth subscription. The market's depth streams
stayed open and silent, also for later subscribers.

**Cause.** The web API ignored a rejection of a market's feed, and any but the first of an account's.

**Fix.** A rejected depth subscription is repeated every 100 ms, which loses nothing, because each snapshot replaces the last.
The rejection of a feed of trades or account events closes its streams, and the next subscriber starts it again.

**Cost.** None.

**Tests.** `StreamDeliveryTest.repeatsARejectedDepthSubscription` and `closesAStreamWhoseFeedEnds`.
