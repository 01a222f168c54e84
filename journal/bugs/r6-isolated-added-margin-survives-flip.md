# Added margin stays after a flip, and the new position loses it

State: fixed.

A model tester showed it on real processes. A trader added 5,000 to an isolated long, and reversed it with one order. A gap then cost the short 6,000 instead of 1,000.

Only a release that found no position cleared the added margin. Under rules version 6 the fill that flips the position clears it. This has no cost.

Test: `IsolatedMarginScenarioTest.aFlipReturnsTheAddedMargin`.
