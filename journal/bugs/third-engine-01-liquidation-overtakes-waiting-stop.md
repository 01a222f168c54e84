# third-engine-01: a due stop waits for an unrelated stale market, and its account is liquidated

State: fixed.

**Found by** an independent model tester, on real processes. An attempt to fix [lead-stop-cancelled](lead-stop-cancelled-after-outage.md) had caused it, and was never released.

**Symptom.** After a gap in the prices, one market stayed stale. A stop in another did not fire, and its account was liquidated with an equity of 332,870 instead of 733,443.

**Cause.** All triggers of the market waited, whoever owned them, while the risk scan did not.

**Fix.** The wait was removed.

**Cost.** The bug that it had fixed returned, until only the affected orders were deferred.

**Test.** `StopAfterOutageScenarioTest.staleMarketDoesNotDelayTheStopOfAnAccountWithoutAPositionThere`.
