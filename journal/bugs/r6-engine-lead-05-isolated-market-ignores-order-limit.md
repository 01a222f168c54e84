# A change of the open-order limit never reaches isolated markets

State: fixed.

A model tester suspected it from the code, and another showed it on real processes: after a change from 5 to 100 only 5 orders rested, and after the reverse all 30.

`SetMarginMode` copied the limit once. Under rules version 6 the check reads the holder's present limit, at most 200. Each isolated market still has its own count, as the manual says. This has no cost.

Test: `IsolatedMarginScenarioTest.followsTheHoldersOpenOrderLimit`.
