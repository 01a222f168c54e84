# An order read returns an older order from a cache

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** While no archive ran, `GET v1/order` by a reused client order id returned the earlier, expired order instead of the filled one.

**Cause.** A failed read of the archive fell back to the gateway's closed orders, whose feed had missed the later order.

**Fix.** The cache answers only a lookup by `orderId`, because a closed order never changes.

**Cost.** Once the engine has forgotten an order, a lookup by its client order id is -1008 while no archive is current. On an exchange without an archive it is -1127, with the cached `orderId`.

**Test.** `HistoryCallTest.findsACachedOrderOnlyByItsOrderId`.
