# The user data stream omits an isolated position that pays funding

State: open.

**Found by** a model tester, on real processes.

**How it showed.** The `FUNDING_FEE` update had `"P": []`, so a client kept the old `iw` until the next fill.

**Cause.** A `BalanceEvent` has the sum of all isolated cash, but not the position.

**Not tried yet.** The event needs the fields of the position under a new rules version, or the gateway must read the position.

**Test.** `OrderUpdateTest.reportsAnIsolatedPositionThatPaysFunding`, which is expected to fail.
