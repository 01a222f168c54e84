# third-engine-03: a late disconnect cancels a connected client's orders 30 s after its login

State: fixed.

An independent model tester found it on real processes. The second fix of [found-core-04](found-core-04-orders-trade-after-disconnect-in-outage.md) caused it.

**How it showed.** A client left a gateway that was cut off, and logged in elsewhere after 2.5 s. When the cut healed 30 s later, its stop and a bid that it had since amended were cancelled.

**Cause.** The cancel by a disconnect that a login had overtaken had no time limit. I had assumed that the loss of the silent shard would end it after 5 s, but that input ends only connected sessions.

**Fix.** Such a disconnect has no effect from 5 s after the login.

**Cost.** After a longer cut, the orders of a client that logged in late stay. It was connected and could see them. That is part of the limit of [a silent gateway](x6-silent-gateway.md).

**Test.** `TimerScenarioTest.lateDisconnectCancelsOnlyOrdersFromBeforeALoginAfterTheGracePeriod`.
