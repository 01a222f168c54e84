# engine-02: A haircut takes a deposit that gained nothing

State: fixed.

An independent model tester found it on real processes. An account bought at the mark just after a small move, another market gapped,
and the account lost 7% of its deposit to the haircut.

## Cause

A gain was the present position times the market's drift, plus an offset for fills. The drift counted from the last confirmed scan, but
the offset only from the start of the hold. A position that was opened in between was charged for a move that it had not seen.

## Fix

Under rules version 4 the start of a hold sets every drift to 0. A gain is then the change of equity since that instant, apart from
deposits and withdrawals. This is sound only if no deficit arises before the hold, which is the fix of
[engine-05](engine-05-settlement-skips-gain-hold.md).

The same kind: the fund's payment for a deficit from before the hold counted as a gain, so a later deposit of that account could be cut.
After a payment the gain is now at most the equity.

Recording every fill in two offsets, one for the last confirmed scan and one for the present scan, would also be exact. It was not built:
it writes two more cold cache lines for each party of every fill, and a gain that is withdrawn before the hold begins is still gone.

## Cost

One pass over the markets at the start of a hold.

## Tests

`GainHoldScenarioTest.positionOpenedAfterASmallMovePaysNoHaircut` failed before the fix. `HaircutAuditor` checks the property in
`CollusionTest` without the engine's formula, and `searchesFindTheFaultsOfRulesVersion3` requires that it finds the bug under the old rules.
Its first generator did not find it: resting orders of earlier moves gave each new account a real gain.
