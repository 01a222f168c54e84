# A relisted market keeps its last price

State: fixed.

A model tester suspected it from the code, and another showed it on real processes. A market last traded at 100 and was relisted at 50. A last-price stop at 55 was rejected, and a trailing stop sold at the first trade.

Relisting cleared the index and the mark only. Under rules version 6 it clears the last price too, so the mark stands in until the first trade. This has no cost.

Test: `PositionStopScenarioTest.aRelistedMarketHasNoLastPrice`.
