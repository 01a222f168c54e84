# A resent cancel reports -2011 although it cancelled the order

State: open. It is fixed, except at another gateway that cannot read the order.

This was a documented limit. Binance's SDK sends a `DELETE` again after 1 s without a reply, and reports the second reply.

**Fixed at one gateway,** which is where that SDK resends. `RecentCancels` keeps each successful cancel for 12 s, under its call's signature and its order. A resend still executes, and only its `ORDER_NOT_OPEN`
becomes the stored success. A call that is signed again gets -2011, as on Binance. The cost is one map entry for each web cancel.

**Fixed at other gateways for a key that may read.** After `ORDER_NOT_OPEN` the gateway reads the order. If a cancel request closed it at a time at which this call could have executed, the call succeeds, unless this key's other call through this gateway did it.
The period starts 1 s before `timestamp`, which is the most that a client's clock may lead.

**Cost.** One more read for a failed cancel. Two calls through different keys or gateways can both succeed for one order; both replies describe it correctly.

**Open.** At another gateway, -2011 remains for a key without the `read` scope, and for an order that the engine has forgotten because it has no client order id. So it does if that read times out. The reply is then true of the order, which is not open, but not of the call.

**Considered, and not built.** A call id for each cancel, as [for a cancel-all](r6-web2-01-resent-cancel-all-executes-twice.md), would reach the table's limit for entries without an order at about 56,000 cancels a second, and then restrict every account's transfers.
`ORDER_NOT_OPEN` could instead describe a cancelled order, with its time. Cancels run in parallel windows, where that read of a closed order would need its own proof of determinism.

**Tests.** `CallEffectTest.answersAResentCancelWithItsFirstSuccess`, `answersACancelThatIsResentToAnotherGatewayWithItsFirstSuccess`, whose scripted order got its time of closing, and `recognizesAnAttemptAtAnotherGatewayByItsTime`.
`recognizesAnAttemptAtAnotherGatewayForAKeyThatMayNotRead` is expected to fail.
