# A resting closing order opens a position of 100 times the position limit

State: fixed.

A model tester showed it on real processes. An account that was long 1,000 lots got a limit of 10. It rested an ordinary sell of 1,000, closed the position with a reduce-only order, and was short 1,000 once the sell filled.

## Cause

The written rule counted no lots for an order within the size of the opposite position, except in an owner's sum while another account had lots. Nothing checks a resting order again when the position closes.

## Fix

Under rules version 6, every order that can rest and is not reduce-only counts, for the owner, the account and the key. [A later fix](r6-rules-02-position-limit-ends-stop-loss.md) exempts a position that cost at most the limit.

## Cost

An ordinary limit order that closes a position above the limit is now `POSITION_NOTIONAL_LIMIT`, and such a stop-limit order ends with `RISK_CONTROL` when it fires. Reduce-only, IOC and market orders still close it.

## Tests

`OwnerScenarioTest.restingClosingOrderOpensNoPositionAboveTheLimit` failed at all three levels before the fix.
`appliesPositionLimitsToTheOwner` asserted the old rule for a closing limit order, and now sends that order as IOC.
