# After an outage, the order of the first reports changes balances

State: open.

A model tester found that the test of this property had been limited to rules version 5. Under version 6 it fails at its first seed, with and without a fund.
The same nine reports arrive within the grace period, in one batch or shuffled. One account keeps two positions and an equity of 77.01 in the first run, and ends with no position and 22.19 in the second. Six other traders' equities differ too.

**Cause.** Version 6 [removed the pause](r6-k13-missing-price-delays-all-stops.md) of all stops and liquidations until every market has reported. So the order of the reports decides which of them reaches a book first.

**Why it stays.** The pause gave this property, and let one missing price delay every market's stops for 30 s. No rule with both properties was built.

**Tests.** `ReportOrderPropertyTest.orderOfReportsChangesNoBalance` and `orderOfReportsChangesNoBalanceWithAFund`, both expected failures.
With empty books, `orderOfReportsCausesNoBankruptcyAndChangesNoLoss` passes. It compares neither the fund nor the winners.
