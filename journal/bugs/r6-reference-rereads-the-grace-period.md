# The reference engine compares a silence with a later grace period

State: fixed.

`DifferentialTest` failed under rules version 6 for seed 30000731272, one of 2,750 new histories.

**Cause.** The engine compares a `SilentGatewaysInput` with the disconnect grace period at that input, as the trading rules say. The reference compared them at each order, so it differed if the same batch changed that period.

**Fix.** The reference compares them at the input. The engine is unchanged.

**Test.** `SilentGatewayScenarioTest.gracePeriodAtTheInputAppliesToTheWholeBatch`.
