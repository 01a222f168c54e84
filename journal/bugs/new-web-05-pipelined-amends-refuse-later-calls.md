# new-web-05: pipelined amends and algo cancels get later calls refused

State: fixed.

The fix below needs rules version 4. Under earlier rules the pairs still run in sequence, but [a pipeline that advances](r6-web3-03-pipeline-of-stop-cancels-is-refused.md) no longer times out.

Found by an independent model tester. It was a regression from 4cf8e2c, caused by 1c299641, which made the calls of one connection take effect in order.

**How it showed.** A connection pipelined placements, each followed by an amend or an algo cancel of that order, or amends of unknown orders.
On a healthy exchange on a loaded machine, the tester got -1008 for 323 of 601 calls with amends, and for 288 of 601 with algo cancels; 4cf8e2c refused none.

**Cause.** The gateway read the order to check its market, side and trigger. If the read did not find it, the call waited for all earlier results and read again.
Later calls could not submit meanwhile, so the pairs ran one round trip at a time, and a call that had waited 900 ms was refused.

**Fix.** The new commands `CancelMatchingOrder` and `AmendMatchingOrder` carry the expected terms, and the engine checks them as it executes.
So these calls submit without a read. A read follows the result, for the reply's fields or to select the error, and holds up no later command.
Each key's session reads the rules version at its login and every 10 s; under earlier rules it keeps the read.

**Rejected.** Checking against the terms of a pending placement: that may be a duplicate of an order with other terms. Fields in `CancelOrder` and `AmendOrder`:
every binary client would have to remove them for older gateways.

**Cost.** Two commands in schema version 3, and one read for each key in 10 s. An amend whose read fails has a reply with fewer fields, where it used to be refused.
Amends and algo cancels no longer need the `read` scope. After a return to earlier rules, the matching commands that a key has in flight are refused with -1008 once.

**Tests.** `PipelinedTargetTest`, `OrderTargetTest` and `MatchingCommandScenarioTest`. `CallEffectTest` runs under both rules.
`PipelinedTargetTest.refusesNoCallAfterPipelinedAmendsUnderRulesVersion3` covers the earlier rules.
