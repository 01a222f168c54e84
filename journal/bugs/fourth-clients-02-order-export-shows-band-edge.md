# fourth-clients-02: the export gives a market order the price of the band's edge

State: fixed.

Found by an independent model tester, on real processes.

**Symptom.** `lucerna history orders` prints the edge of the price band as a market order's price, and shows no trigger price; `history fills` has the traded prices.

**Cause.** `HistoryCommand` prints the stored limit without the check of `isMarket()` that `OrderFormat` has.

**Fix.** The export, `order list` and the web API share `OrderState.getLimitPriceTicks`, which is 0 for a market order. The export has the new last column `trigger_price`.

**Cost.** A reader that requires exactly nine columns must change.

**Test.** `ExportCommandTest.exportsNoLimitPriceForAMarketOrder`.
