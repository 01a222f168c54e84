# r6-k12: orders trade for 5 s after their gateway loses power

State: fixed.

**Found by** a model tester, on real processes. A taker filled an order with cancel-on-disconnect 3.5 s after its gateway had lost power.

**Cause.** The operators [cannot tell](x6-silent-gateway.md) a power loss from a pause, so the grace period started only when the lease expired.

**Fix.** From 750 ms of silence, the leader names the gateway in each batch. Under rules version 6 the engine then removes a covered order instead of filling it, once the silence has lasted the grace period.
The other orders stay, so a pause still ends no session. The silence counts toward the grace period when the lease expires. The input lasts one batch, so snapshots, elections and handoffs need nothing.

**Rejected.** Cancelling all orders after 750 ms would empty the books at each pause of a gateway, often just before the SDK has moved. Hiding the orders and returning them would need feed events, and could cross the book.

**Cost.** A maker whose gateway only pauses loses the orders that takers reach after the grace period, and the feed shows those until then. Batches run on one thread during a silence.
An expired lease cancels 750 ms earlier than before. Each connected session has one more index node, and the largest log entry is 46 bytes larger.

**Later fixes.** A model tester read three gaps. A gateway that had closed its order link, for its disk or in a one-way partition, was never silent. And the input had the shortest of several silences, which hid a longer one if the grace period was over 750 ms.
Now a shard without an order link sends its disconnects on its control link, one that does neither is silent, and the leader names only gateways whose grace period has ended.
That costs the covered orders that takers reach behind a stalled disk after a change of leader, or at a gateway of an earlier release.

**Tests.** `CancelOnDisconnectTest.ordersAreCancelledAGracePeriodAfterTheGatewayLosesPower` and `SilentGatewayScenarioTest` failed without the engine's part. The differential test draws the input.
`CancelOnDisconnectTest.ordersAreCancelledAGracePeriodAfterADisconnectBehindAStalledDisk` was an expected failure. `ordersDoNotTradeAfterAGatewayHasClosedItsLinkInAOneWayPartition` and `SilentGatewaysTest` cover the other two gaps.
