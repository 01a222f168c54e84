# A maker gets no rebate for a fill against a liquidation

State: fixed.

A model tester showed it on real processes. A maker with a rebate of 25 ppm got none, although the liquidation's penalty was 200 times as much.

## Cause

A liquidation pays no taker fee, so the rule gave the maker no rebate.

## Fix

Under rules version 6 the fee account pays the rebate, up to the fill's penalty and its own cash. The penalty still goes to the fund, so the exchange never pays more than it receives.

## Cost

A bankrupt account pays no penalty, so its makers still get no rebate. Otherwise one owner of both accounts could draw on the exchange's cash. The page for firms now says so.

## Test

`FeeLimitScenarioTest.makerGetsItsRebateFromALiquidationUpToThePenalty`.
