# A haircut cuts an isolated gain that a loss elsewhere offsets

State: open.

A model tester suspected it from the code, and another showed it on real processes. An account was long in one market and short in another, isolated. Both rose by 30%, its equity stayed, and it paid a haircut of 1,000.

## Cause

Gain holds and haircuts treat each isolated account as an account of its own.

## What a fix needs

No fix was built. Netting only the haircut is not enough: the hold must keep the holder's net gain in whichever of its accounts has the cash, and a loss may count only as far as that account's own cash bore it.
The held amounts decide every withdrawal and release, so the collusion tests would need holders with several isolated positions first.

Test: `IsolatedMarginScenarioTest.aHolderThatGainedNothingPaysNoHaircut`, an expected failure.
