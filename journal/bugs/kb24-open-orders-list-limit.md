# kb24-open-orders: `v1/openOrders` is an error above 10,000 orders

State: open.

This is a documented limit.

**How it shows.** An account may have 100,000 open orders by default, but the call is error -1130 for more than 10,000. The error is explicit, and nothing is lost.

**Cause.** Binance's call has no paging, and the reply is built in memory, at about 350 bytes an order.

**Why it is open.** A higher limit alone is unsafe: a key may have 32 lists pending, which at 100,000 orders is over 1 GB of a gateway's 2 GiB heap. The fix is
to send the reply in chunks while the pages are read, as fast as the client reads. It was not attempted, for lack of time.

**Test.** `ClientCompatibilityTest.listsMoreThanTenThousandOpenOrders` is an expected failure.
