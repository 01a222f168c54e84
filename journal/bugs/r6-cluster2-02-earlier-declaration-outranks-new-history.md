# An abandoned history with two declarations outranks the new one

State: open. The reported case is fixed.

**Found by** a model tester, on real processes. The abandoned history had two harmless `declare-lost` of the last 4.7 hours. Its operator returned, and 49 of 50 orders that were acknowledged after the last declaration vanished.

**Cause.** The [first fix](r6-ops2-01-declared-server-returns.md) added 1,024 steps at each declaration, so terms ran ahead of the scaled clock.

**Fix.** A declaration takes the clock's milliseconds times 2^20, or one step more than the highest term if that is higher. The clock then gains a step in 16 ms. The tester's script lost no order with two or three earlier declarations, in one run each.

**Failed attempt.** I first kept the factor of 1,024. The clock then gained a step in only 16 s, and the script still lost 48 of 50 orders.

**Cost.** After a declaration, terms have 19 digits, and Prometheus rounds the gauge `term` to a multiple of 256. No alert uses it.

**What stays.** The abandoned history still wins if the declaring operator's clock shows a time before that history's last declaration. A full fix must fence the declared servers, as the history id does after a restore.

**Tests.** `RecoveryTest.declaredLossTakesATermAboveThoseOfTheAbandonedHistory`; its cases with three and five declarations failed without the fix. `declaredLossWithAClockThatIsBehindOutranksAnEarlierDeclaration` is an expected failure.
