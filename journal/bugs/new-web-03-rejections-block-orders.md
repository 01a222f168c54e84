# new-web-03: rejected web orders lock an account out

State: fixed.

Found by an independent model tester. It was a regression from the fix of clients-05, and was never released.

**How it showed.** After 1,000 rejected post-only orders, an account with a limit of 100 open orders got `LIMIT_EXCEEDED` for every web order, also a reduce-only one.

**Cause.** Rejections counted towards the limit of closed web orders.

**Fix.** Rejections are counted separately, for each account and in all, against limits of the same size. Those limits decide only whether a further rejection is kept.
This is part of rules version 4; earlier versions have no rejections.

**Cost.** The bound on closed web orders and rejections together doubles. The limit of rejections has changed since; see clients-05-rejection-limit.

**Tests.** `KnownOrderScenarioTest.rejectionsDoNotCountTowardsTheLimitOfClosedWebOrders` and `limitOfOpenOrdersDoesNotShortenTheRetentionOfRejections`.
They replace a test that asserted the shared limit.
