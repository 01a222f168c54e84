# new-web-05: pipelined amends and algo cancels get later calls refused

State: open.

Found by an independent model tester. It is a regression from 4cf8e2c, caused by 1c299641, which made the calls of one connection take effect in order.

**How it shows.** A connection pipelines placements, each followed by an amend or an algo cancel of that order, or it pipelines amends of unknown orders.
On a healthy exchange on a loaded machine, the tester got -1008 for 323 of 601 calls with amends, and for 288 of 601 with algo cancels; 4cf8e2c refused none.
A second run got 0 and 21, because the rate depends on the round-trip time. A refused call has no effect, so a refused cancel leaves its order open.
Ordinary cancels, and amends of acknowledged orders, are not affected.

**Cause.** These calls need the order's terms. If the first read does not find the order, `OrderTargets.readTarget` waits for all earlier results and reads again.
Later calls cannot submit meanwhile, so the next order is not found by its first read either. The pairs run one at a time, and a call that has waited 900 ms is refused.

**Fix.** None has been tried yet: the bug was found too late for an independent test of a change. The fix of new-web-02, to skip the read, does not carry over:
an amend must check the market before it converts its price and quantity, and an algo cancel must not cancel an order without a trigger.
The terms of a pending placement cannot replace the read, because that placement may be a duplicate of an order with other terms.

**Tests.** `PipelinedTargetTest.refusesNoCallAfterPipelinedAmends` and `refusesNoCallAfterPipelinedAlgoCancels` are expected failures.
