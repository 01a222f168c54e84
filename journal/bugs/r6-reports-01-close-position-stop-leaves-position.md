# A `closePosition` stop with a fill no longer closes the whole position

State: fixed.

A model tester showed it on real processes. The stop filled 0.01 of a short of 2.00 and waited again. The short grew by 5.00, the stop fired again, and 5.00 stayed open without a stop.

## Cause

The stop took the position's size only while its quantity was 0, which its first fill ended. The written rule said so, and the page for traders promised the whole position.

## Fix

Under rules version 6 it takes the position's size at each firing, and its quantity becomes that plus its fills. This has no cost.

## Test

`PositionStopScenarioTest.aStopWithAFillStillClosesTheWholePosition` failed before the fix.
