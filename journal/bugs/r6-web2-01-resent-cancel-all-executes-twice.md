# A resent cancel-all executes twice, and cancels later orders

State: open. It is fixed at one gateway, but not across gateways and for the listen key.

**Found by** a model tester, with Binance's SDK behind a proxy that delayed one request by 2.5 s.

**How it showed.** The SDK resent the call and returned success. The first attempt then arrived, and cancelled an order or stop that was placed after that reply.

**Cause.** `RecentCancels` submitted every attempt within the receive window. That is harmless only for a cancel that names an order.

**Fix.** The gateway keeps each successful cancel-all for 12 s, under its endpoint and signature, and repeats that reply to another connection. It checks directly before the submission, and so after the read of the stops.

**Cost.** Equal calls that are signed in one millisecond and sent on different connections count as one.

**Rejected.** Repeating the reply on the same connection too would skip the second of two pipelined calls of one millisecond, and leave the order between them open.

**Open.** An attempt executes again at another gateway, or if a proxy forwards both attempts on one connection. The engine would have to keep the call's signature.
`DELETE v1/listenKey` has no signature or timestamp, so its resend equals a new call.

**Tests.** `CallEffectTest.cancelsNothingForALateAttemptOfACancelAll`, `executesBothCancelAllCallsOfOneMillisecondAndConnection` and `executesCancelAllCallsWithOneSignatureAtBothEndpoints`.
`cancelsNothingForALateAttemptOfACancelAllAtAnotherGateway` is expected to fail.
