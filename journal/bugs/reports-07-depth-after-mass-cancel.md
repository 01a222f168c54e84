# reports-07: `v1/depth` shows orders after their mass cancel was acknowledged

State: fixed.

An independent model tester found it with CCXT. It is the read of [kb08](kb08-orders-after-mass-cancel.md), which has the cause, the fix, its cost
and the tests.
