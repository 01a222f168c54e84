# new-history-03: CCXT's paginated `fetchLedger` is short, and `fetchTradingFees` throws

State: no bug of the exchange.

An independent model tester saw both. The causes below are from the source of CCXT 4.5.92.

**`fetchLedger` with `paginate`** was 1 and 6 rows short. `fetchPaginatedCallDynamic` asks for each next page with `until` one millisecond before
the oldest row so far. If `limit` ends a page within a millisecond, as between the profit and the fee of a fill, it never asks for the rest. Each
reply is right for its parameters. The exchange could end a page early at a whole millisecond, but clients that stop at a short page would then
lose all later rows; and CCXT cuts a longer page to `limit`. The manual says to page with `page` or a first id.

**`fetchTradingFees`** throws a `TypeError` because `v1/accountConfig` has no `feeTier`. CCXT would use that number only as an index into its own table
of Binance's fees, so any value would make it report wrong fees. The manual names `fetchTradingFee`, which reads the true rates.

**Test and cost.** None, since nothing changed.
