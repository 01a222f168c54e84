# A gateway's first order after a pause cancels its own makers' orders

State: fixed.

**Found by** a model tester, on real processes. After a pause of 0.95 s, an order of 1 lot cancelled 200 bids of a connected maker and filled 5% lower, in 3 of 5 runs. The [fix for silent gateways](r6-k12-silent-gateway-lets-orders-trade.md) caused it.

**Cause.** The leader updated the silent gateways only at each check of the leases. I had seen that delay, and wrongly took it for harmless.

**Fix.** While a gateway is silent, each batch first drops those that have sent a frame since.

**Cost.** One pass over the shards for each such batch.

**Test.** `CancelOnDisconnectTest.firstOrderOfAResumedGatewayTradesWithItsMakers`; all four cases failed without the fix.
