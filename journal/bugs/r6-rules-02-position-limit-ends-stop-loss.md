# The position limit ends the stop-loss of a short that was opened within it

State: fixed.

A model tester showed it on real processes. With a limit of 10,000, the stop-limit order of a short of 9,800 was cancelled when a rise of 3% fired it. The account was later liquidated. No release had this bug.

**Cause.** [An earlier fix](r6-engine-03-closing-order-escapes-position-limit.md) counted each closing order that can rest, at the present mark.

**Fix.** Such an order counts only toward a limit that its position's cost exceeds. No price move changes that cost.

**Cost.** After a rise, a closing order can open the opposite position with as many lots as were opened within the limit. A position that cost more than the limit still needs reduce-only exits.

**Test.** `OwnerScenarioTest.stopLimitClosesAShortThatThePriceTookOverTheLimit` failed before the fix.
