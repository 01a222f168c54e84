# An abandoned history with two declarations outranks the new one

State: open. The reported case is fixed.

**Found by** a model tester, on real processes. The abandoned history had two harmless `declare-lost` of the last 4.7 hours. Its operator returned, and 49 of 50 orders that were acknowledged after the last declaration vanished.

**Cause.** The [first fix](r6-ops2-01-declared-server-returns-and-erases-orders.md) added 1,024 steps at each declaration, so terms ran ahead of the scaled clock.

**Fix.** A declaration takes the scaled clock, or one step more than the highest term if that is higher.

**What stays.** Once a history has had a declaration, each recovery adds one to three steps, and the clock gains one in 16 s. So the abandoned history still wins if it had recoveries faster than that until the new declaration, or if the declaring operator's clock is behind the earlier one.
A full fix must fence the declared servers, as the history id does after a restore. A factor of 2^20 was rejected, because the metrics could then no longer show a change of the term by 1.

**Tests.** `RecoveryTest.declaredLossTakesATermAboveThoseOfTheAbandonedHistory`; its case with three declarations failed without the fix. `declaredLossOutranksAHistoryWithManyRecentRecoveries` is an expected failure.
