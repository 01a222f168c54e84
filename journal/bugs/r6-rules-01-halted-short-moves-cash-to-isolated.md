# During a halt, a short moves its cash to an isolated position

State: fixed.

A model tester showed it on real processes. A short of 10,000 moved 39,900 to an isolated position while the halted price rose fourfold. It went bankrupt at the reopening, withdrew that cash, and the long lost 19,910. No release had this bug.

**Cause.** [An earlier fix](r6-isolated-halted-market-ends-stops.md) allowed such moves during a halt, because the halted notional stays. That bounds only a long's loss, and a liquidation never takes isolated cash.

**Fix.** A halted short prevents every move, as under rules version 5.

**Cost.** Beside a halted short, an isolated order that needs a top-up is `INSUFFICIENT_MARGIN`, and such a stop waits.

**Test.** `IsolatedMarginScenarioTest.aHaltedShortAllowsNoMoveToAnIsolatedAccount` failed before the fix.
