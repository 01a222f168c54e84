# found-engine-01: reduce-only stop orders grow the state past its memory limit

State: fixed.

An independent model tester found it on real processes. The fix of [kb21](kb21-state-exceeds-memory.md) was incomplete.

**How it showed.** Three accounts without positions placed 120,000 reduce-only stops, 7.8 times `max_state_bytes`. Every other account's orders and withdrawals were then refused.

**Cause.** Memory pressure exempted every reduce-only order, so that an account can always protect a position. But a stop needs no position, and an account may have 1,024 in each market.

**Fix.** Under pressure, an account with 16 open orders gets a reduce-only stop only for a position that it reduces, and while that market has fewer than 4 of its stops. Its
resting reduce-only orders are limited to 4 for a position too.

**Cost.** Such an account must cancel a stop before it adds a fifth. Under rules version 3 the engine cannot refuse these orders.

**Test.** `MemoryPressureScenarioTest.reduceOnlyOrdersAreExemptOnlyForAPositionAndFourOfAKind`.
