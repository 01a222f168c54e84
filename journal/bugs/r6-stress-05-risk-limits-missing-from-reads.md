# Revoked keys hide a live key's risk limits

State: fixed.

A model tester showed it on real processes. After 1,024 keys had been limited and revoked, `risk list` omitted the live key, and `risk set-limits` then erased one of its limits.

## Cause

A revoked key keeps its control, because its stops can still fire. The reply had only the first 1,024 controls by id.

## Fix

The reply has up to 16,384 controls, and an owner can create only 4,096 keys and 64 sub-accounts. The command line [no longer writes back what it read](r6-clients-03-risk-key-erases-other-limits.md).

## Cost

A reply can be about 95 KB longer.

## Test

`OwnerScenarioTest.listsTheControlsOfOverAThousandKeys`.
