# The reference engine trims a position that the engine leaves

State: fixed.

`DifferentialTest` failed under rules version 6 for the seeds 31, 34 and 1000000019.

**Cause.** The engine trims the taker's position only after a match step or for a reduce-only order. The reference trimmed it after every order, which had no effect
until trimming began to remove expired reduce-only orders.

**Fix.** The reference and the trading rules now have the engine's condition. Such an order cannot trade, and displaces none until the next trimming removes it. The engine is unchanged.

**Test.** `DifferentialTest.productionMatchesReferenceAndRestoredTwin`.
