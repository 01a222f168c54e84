# new-sdk-05: the timeout of one subscribe call removes a later call's subscription

State: open.

An independent model tester paused two of three operators for 12 s. A blocking `subscribe` timed out after 10 s, and a call for the same market
that had started 7 s later lost its subscription: silently if it was non-blocking, and otherwise with a false `NOT_PERMITTED`.

The timeout task in `AsyncSession.startSubscription`, which 4cf8e2c does not have, removes a subscription that its call created, even if
later calls share it. It has no test.
