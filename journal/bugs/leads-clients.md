# leads-clients: the testers' leads in the SDK, the gateway and the web API's streams

State: fixed.

Independent model testers had read these in the code of 4cf8e2c, or seen them once.

| Lead | Result | Test |
| --- | --- | --- |
| A second `subscribe(ACCOUNT)` drops events | Fixed with [clients-01](clients-01-subscribe-corrupts-watched-book.md): a repeat leaves the stream as it is | `SubscriptionTest.secondSubscribeToTheAccountKeepsTheStreamPosition` |
| A second `watchBook` replaces the first | Fixed with clients-01 | `AsyncSessionTest.secondWatchOfABookServesBothCallbacks` |
| A rejected resubscription leaves a user stream open and silent | Fixed in 36f99eee; see [clients-06-web](clients-06-web-silent-stream-after-rejection.md) | `StreamDeliveryTest.closesAStreamWhoseFeedEnds` |
| A failed market data connection never restarts its books | No bug today. That connection fails only when its key or slot is lost. The listener gets a rejection for each market, and `watchBook` works again | `SubscriptionTest.reportsAWatchedBookAsRejectedWhenItsConnectionFailsAndCanWatchItAgain` |
| A later call overtakes `batchOrders` with an uncached symbol | [new-clients-07](new-clients-07-cancel-all-overtakes-batch.md) | There |
| A gateway's start sends a `GAP` to subscribers of `FILLS` | [new-clients-04](new-clients-04-gateway-start-sends-gap.md) | There |
| An empty flush suppresses heartbeats; a connection closed after a 12 s pause | [new-sdk-08](new-sdk-08-empty-flush-suppresses-heartbeats.md) | There |
| 6 s to leave a cut-off gateway | Two causes: [new-sdk-09](new-sdk-09-slow-to-leave-a-cut-off-gateway.md) and [found-clients-05](found-clients-05-silent-gateways-block-a-healthy-one.md) | There |

The first and the fourth test passed without a change of the product, so those two have no cost.
