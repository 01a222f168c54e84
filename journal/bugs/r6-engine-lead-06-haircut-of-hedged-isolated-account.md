# A haircut cuts an isolated gain that a loss elsewhere offsets

State: fixed.

A model tester suspected it from the code, and another showed it on real processes. An account was long in one market and short in another, isolated. Both rose by 30%, its equity stayed, and it paid a haircut of 1,000.

## Cause

Gain holds and haircuts treated each isolated account as an account of its own.

## Fix

Under rules version 6 a haircut takes at most the holder's net gain. A loss counts only as far as that account's own cash bore it, so the net gains still sum to at least the deficits.

The first guess was that the hold must net too. It need not: each account keeps its own gain, and those sum to at least the holder's net gain.

## Cost

A hold still keeps the whole gain of each account. Each phase of a haircut reads a holder's margin settings.

## Tests

`IsolatedMarginScenarioTest.aHolderThatGainedNothingPaysNoHaircut`, and in `HaircutOrderScenarioTest` the two tests of isolated positions.
`CollusionTest.isolatedPositionsLeaveEveryClaimCovered` has holders with an isolated position in each market.
