# engine-04: The fund can withdraw the cover of a deficit while a market settles

State: fixed.

An independent model tester found it on real processes. Account 0 withdrew the 3,000 that covered a known deficit just after
`settle-market`, and a depositor who never traded could not withdraw.

## Cause

A visit that ended with a blocked settlement order did not count the account's negative equity. `deficit` was 0 for two phases, and a
settlement at the mark began no gain hold, so nothing held the fund's cash.

## Fix

Under rules version 4 that visit counts the equity, and a settlement with open interest always begins a hold.

## Cost

The fund and the fee account cannot withdraw while a market settles.

## Tests

`GainHoldScenarioTest.fundKeepsTheCoverOfADeficitWhileItsMarketSettles` failed before the fix.
`CollusionTest.deficitsArePaidFromGainsThroughAdministrationCommands` lets the fund withdraw in every batch of a settlement.
