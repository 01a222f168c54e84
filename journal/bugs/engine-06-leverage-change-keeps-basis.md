# engine-06: A change of leverage lets two accounts drain the fund at a constant index

State: fixed.

An independent model tester found it on real processes. After a change from 10x to 200x the mark stayed 0.95% above the index until the next
report. Two accounts opened opposite positions in that interval, and took 7,830 from the fund.

## Cause

`SetMarket` applied the new margin rate at once, and the cap of the basis that depends on it only at the next report.

## Fix

Under rules version 4 `SetMarket` clamps the basis and moves the mark in the same command.

The opposite change had the same kind of fault. A higher margin rate widened the caps of the basis and the funding rate at once, while
positions still had the old margin, so one sample could bankrupt them before the scan arrived. The market now keeps the lower rate for its caps
until a scan has confirmed solvency while it is live.

Premium samples also survived a settlement and a new listing, and decided the new listing's first rate. A settlement now clears them.

## Cost

One more field in a market's snapshot record, `previousMarginPpm`. `SetMarket` can emit a `PriceEvent`.

## Tests

The three tests of `ParameterChangeScenarioTest` and `CollusionTest.colludersGainNothingFromChangesOfParameters` failed before the fix.
The last passed 3,000 seeds after it.
