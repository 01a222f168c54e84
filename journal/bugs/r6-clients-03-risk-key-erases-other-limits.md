# `risk set-limits` with a key that cannot read erases the other limits

State: fixed.

A model tester showed it on real processes. A key with only the `risk` scope set one limit, and the position limit and self-trade prevention were gone. The same key got empty lists of controls, sub-accounts and keys, without an error.

## Cause

`SetRiskLimits` replaces all three settings, so the command line read them first. The gateway gives a key without `read` only the fees, and the missing row counted as "no limit".

## Fix

The new command `UpdateRiskLimits` names the settings that stay, so nothing is read and written back. That also ends the race between two risk desks.
The lists of the command line and the web API use `AsyncSession.readOwnerLists`, which fails with `NOT_PERMITTED` without the `read` scope.

## Cost

Until the handoff to rules version 6, `risk set-limits` refuses unless it is given every setting of its target.

## Tests

`OwnerScenarioTest.updateChangesOnlyTheNamedLimits`, and `changeLimitWithoutReadScope` in the CCXT acceptance test.
