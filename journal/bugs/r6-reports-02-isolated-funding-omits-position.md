# The user data stream omits an isolated position that pays funding

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The `FUNDING_FEE` update had `"P": []`, so a client kept the old `iw` until the next fill.

**Cause.** A `BalanceEvent` had the sum of all isolated cash, but not the position.

**Fix.** From rules version 6 the event has the market, lots, cost and cash of an isolated position whose cash it changes, also by insurance or a haircut. The stream sends that position with the amount.
A read by the gateway was rejected, because it could show a later state, and each funding would cause one for every stream.

**Cost.** 28 bytes in each `BalanceEvent`. Under earlier rules the position stays absent.

**Test.** `OrderUpdateTest.reportsAnIsolatedPositionThatPaysFunding`, whose scripted event got the new fields. The comparison with the reference engine covers their values.
