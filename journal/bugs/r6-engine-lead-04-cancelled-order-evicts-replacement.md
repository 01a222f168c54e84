# A cancelled take-profit makes the engine cancel its replacement

State: fixed.

A model tester suspected it from the code, and another showed it on real processes. After a disconnect with the scope `SESSION`, reads showed no open order, but the same take-profit was cancelled at once with `REDUCE_ONLY`.

## Cause

Trimming counted invalidated and expired reduce-only orders until their removal, which waits for other accounts' removals.
The limits of open, untriggered and tied orders count voided ones too, so a stop that replaced 32 mass-cancelled ones was `LIMIT_EXCEEDED` meanwhile.

## Fix

Under rules version 6, trimming removes those orders first, and the limit of 32 resting ones leaves them out. While a holder has a cancelled order that awaits removal, reduce-only orders may exceed the other three limits by 64.
Leaving cancelled orders out of those limits altogether would let a loop of placements and mass cancels outgrow the removals.

## Cost

Trimming reads a side's reduce-only orders once more. An account that places over 64 such orders beyond a limit before any is removed is still refused.

## Tests

`CancelledOrderTest.invalidatedTakeProfitsDoNotDisplaceTheirReplacement` and `voidedStopsLeaveRoomForANewOne`.
