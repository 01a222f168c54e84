# reports-05: A market listed with the leverage 75 reports 74

State: fixed.

An independent model tester found it with CCXT: `fetchLeverageTiers` gave 74, 14 and 2 for 75, 15 and 3, and `setLeverage(75)` was refused.

`set-market` rounds the margin rate up to a whole ppm, and the web API rounded its inverse down. The web API now reports the leverage whose
rounded rate is the tier's, so markets that are listed already are right too. The margin is unchanged, and there is no cost.

`MarginBracketsTest.reportsTheLeverageWhoseMarginRateWasRoundedUp` checks every leverage from 1 to 1,000, and failed before the fix.
