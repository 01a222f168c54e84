# Removals of reduce-only and tied orders have no budget

State: fixed.

A model tester suspected it from the code. In the engine alone, two orders closed 1,024 prepared positions, and their batch removed 65,536 orders and emitted 7.2 MB. It was not run on real processes.

**Cause.** A fill that closes a position removes its 32 reduce-only orders and 32 tied stops at once, and counts as one step. Each removal needs an earlier placement, so the total work is bounded, but that of one batch is 64 times its steps.

**Rejected.** These failed on paper. Charging the removals to the taker leaves the 16 free steps of each order, and lets a maker's own stops end another trader's order with `MATCH_LIMIT`.
Voiding the side cancels the maker's other orders too. So a position needs an order id up to which its reduce-only and tied orders have lapsed, which matching, reads and the slices of removals must all respect.
Leaving the orders beyond a budget to later slices, without that id, failed on paper too. Matching already removes a reduce-only maker that has nothing to reduce, but a position that reopens before the slice would revive the orders,
and an old tied stop would close the new position. Voiding the side only beyond a budget lets one trader spend that budget and so cancel others' stops.

**Fix.** Under rules version 7, a batch that has spent its [output budget](../output-budget.md) leaves the trimming of makers to slices, and the orders of a closed position lapse at once.

**Test.** `TrimBudgetTest`, `OutputBudgetScenarioTest`.
