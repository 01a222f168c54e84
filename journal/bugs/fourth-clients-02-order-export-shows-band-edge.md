# fourth-clients-02: the export gives a market order the price of the band's edge

State: open.

Found by an independent model tester, on real processes.

**Symptom.** `lucerna history orders` prints the edge of the price band as a market order's price, and shows no trigger price; `history fills` has the traded prices.

**Cause.** `HistoryCommand` prints the stored limit without the check of `isMarket()` that `OrderFormat` has.

**No fix was tried.**

**Test.** `ExportCommandTest.exportsNoLimitPriceForAMarketOrder`, an expected failure.
