# CCXT misses rows, merges liquidations and overstates the maintenance margin

State: open. It is fixed for liquidations and for CCXT's default pagination.

**Found by** model testers, with CCXT.

**How it showed.** Its `paginate` option omits rows, its `watchOrders` merges all liquidations into one order, and its `maintenanceMargin` is too high beyond the first bracket.

**Liquidations** have [their own order ids](r6-user-03-liquidation-missing-from-orders.md) now.

**Pagination.** CCXT continues one millisecond before the oldest row, although a page can end within one. A list of the latest rows with a `limit` of at least 1,000, which is CCXT's page size, now ends at a whole millisecond, and says so with `completeFromTime`.
The cost is that such a list can be short although older rows exist.

That cannot be done for every list. CCXT cuts a page that exceeds its `limit`, so the page must be shorter. But a client that pages from `startTime` stops at a short page, and one that asks for the latest 10 rows expects 10. A millisecond with over `limit` rows fits no page at all.

So no server whose replies obey `startTime` and `endTime` can fix the rest, as another model has checked. CCXT's next request has only a time, one millisecond past its last row, and it keeps at most `limit` rows of each reply. A millisecond with more rows than that therefore loses some.
For smaller ones the page must be short, but its request equals that of a client that takes a short page for the end. Sparing that client is a choice, not a proof.

**The margin cannot be fixed here.** `parsePositionRisk` of CCXT 4.5.92 multiplies the notional by its bracket's `maintMarginRatio`. It ignores the bracket's `cum`, as it does at Binance, and reads our `maintMargin` only if the market has no brackets.
The product is right only if the brackets are false or missing, and freqtrade needs them. `info.maintMargin` is right.

**Test.** `HistoryCallTest.endsALongListOfTheLatestRowsAtAWholeMillisecond`. `losesNoRowOfAMillisecondBetweenTwoPages`, with pages of 2 rows, and `MarginBracketsTest.ratioOfABracketGivesTheMaintenanceMargin` are expected to fail.
