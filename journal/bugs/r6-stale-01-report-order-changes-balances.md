# After an outage, the order of the first reports changes balances

State: open. It is fixed except for the fills of stops.

A model tester found that the test of this property had been limited to rules version 5. Under version 6 it fails at its first seed, with and without a fund.
The same nine reports arrive within the grace period, in one batch or shuffled. One account keeps two positions and an equity of 77.01 in the first run, and ends with no position and 22.19 in the second. Six other traders' equities differ too.

**Cause.** Version 6 [removed the pause](r6-k13-missing-price-delays-all-stops.md) of all stops and liquidations until every market has reported. So the order of the reports decides which of them reaches a book first.

**Fix.** The risk scan pauses again until every market has reported, for at most the grace period. Without stops, every account including the fund is the same for any order.

**Why the rest stays.** A stop either waits for unrelated prices or takes the book in the order of the reports, as [the proof](../outage-prices.md#rules-version-6) shows.
The wait was worse: one dead source cost every trader 30 s of protection. A stop that fires now does only what its owner could do with an order.

**Cost.** One missing price delays the liquidation of bankrupt accounts again, as under version 5.

**Tests.** `ReportOrderPropertyTest.orderOfReportsChangesNoBalanceWithoutStops`. `orderOfReportsChangesNoBalance` has stops, and is an expected failure.
