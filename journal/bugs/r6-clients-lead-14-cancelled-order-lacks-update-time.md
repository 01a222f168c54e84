# Directly after a mass cancel, an order has no `updateTime`

State: open.

**Found by** a model tester, on real processes.

**How it showed.** With 5,001 open orders, the last was `CANCELED` without that field until the engine had removed it.

**Cause.** The engine keeps no time of a mass cancel, so a query reports 0 for an order that awaits removal.

**Not tried yet.** The position record would need that time for each side.

**Test.** `KnownOrderScenarioTest.queryReportsTheTimeOfAMassCancel`, which is expected to fail.
