# Directly after a mass cancel, an order has no `updateTime`

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With 5,001 open orders, the last was `CANCELED` without that field until the engine had removed it.

**Cause.** The engine keeps no time of a mass cancel, so a query reported 0 for an order that awaits removal. An invalidated order had the time of its previous event.

**Fix.** Under rules version 6, a query gives both the time of the last batch. An order's final update time is that of its removal, so the reported time never precedes the cancel and never falls.

**Rejected.** Storing the time of the mass cancel needs a larger position record, and the removal would still replace it.

**Test.** `KnownOrderScenarioTest.queryReportsTheTimeOfAMassCancel` failed before the fix.
