# A resent cancel-all executes twice, and cancels later orders

State: open for a deletion of the listen key that does not name it, behind a proxy that keeps its connection open. It is fixed for cancels from rules version 6 on.

**Found by** a model tester, with Binance's SDK behind a proxy that delayed one request by 2.5 s.

**How it showed.** The SDK resent the call and returned success. The first attempt then arrived, and cancelled an order or stop that was placed after that reply.

**Cause.** `RecentCancels` submitted every attempt within the receive window. That is harmless only for a cancel that names an order.

**Fix.** The gateway derives an id from the signature and endpoint, and the new command `MassCancelOnce` keeps it in the engine. A repeat cancels nothing, and succeeds only if no selected order is open; otherwise it is -1021.
So does an attempt after its receive window. Two real calls can have one signature, so a repeat executes until 250 ms after the last moment that its `timestamp` can denote. The engine checks that time, because an attempt can also wait inside the exchange.
The gateway drops a `DELETE v1/listenKey` whose connection has closed before its submission, as that of an abandoned attempt has.
It ignored that call's `listenKey` parameter. It now reads the key's generation from the engine, and deletes only if the named key is the current one.

**Cost.** One idempotency entry for 10 minutes for each call, which a return to rules version 4 counts as a transfer's. None is kept under memory pressure, so that cancels cannot use up an account's room for withdrawals.
A cancel of all stops takes one more command. A second real call with one signature that executes after the deadline is -1021 if it has orders to cancel, and so is a resend after other orders were placed.
A client that resends within the deadline is not protected. Under rules version 5 each attempt in the window executes, as in that release. A client that closes its connection without awaiting the reply may keep its listen key.
A deletion that names its key takes one more command.

**Failed attempt.** The gateway repeated a cancel-all's reply to other connections. That did nothing across gateways, and it reported success for the second real call of a client with whole-second timestamps and left its order open.

**Rejected.** Sparing the orders that are newer than `timestamp` leaves older orders open if the client's clock is behind.

**Open.** Binance's SDK sends `DELETE v1/listenKey` without a parameter, so behind such a proxy a late attempt and a new call are the same bytes on the same connection. No server can tell them apart. Another model has checked that.
With the parameter, another gateway can still replace the key between the read and the deletion. Closing that needs the generation in `UpdateListenKey`, which changes the protocol and the rules.

**Tests.** `CancelAllTest`, `MassCancelOnceTest`, `CallEffectTest.executesBothCancelAllCallsOfOneSecondOnTwoConnections` and `ListenKeyTest.survivesADeletionWhoseClientHasClosedItsConnection`.
`survivesALateDeletionThatNamesThePreviousKey`, `comparesTheNamedKeyWithTheExchangesStateBeforeADeletion` and `refusesADeletionThatNamesNoListenKeyOfItsApiKey` cover the parameter.
`ListenKeyTest.survivesALateDeletionOnAnOpenConnection` is expected to fail.
