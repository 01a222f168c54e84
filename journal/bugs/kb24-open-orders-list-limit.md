# kb24-open-orders: `v1/openOrders` is an error above 10,000 orders

State: fixed.

This is a documented limit.

**How it shows.** An account may have 100,000 open orders by default, but the call is error -1130 for more than 10,000. The error is explicit, and nothing is lost.

**Cause.** Binance's call has no paging, and the reply is built in memory, at about 350 bytes an order.

**Fix.** A higher limit alone is unsafe: a key may have 32 lists pending, which at 100,000 orders is over 1 GB of a gateway's 2 GiB heap. So a list
of over 10,000 orders needs one of a gateway's two permits, of which a key can hold one. It may then have 200,000 orders, twice the default limit of
an account. An account whose limit the administrator has raised beyond that still gets -1130, and names a symbol or uses the binary protocol.

**Cost.** A long list reads its first 10,000 orders twice, and is refused with -1008 while the permits are taken. Its reply is copied and
encrypted on the thread of the web calls, which delays them.

**Test.** `ClientCompatibilityTest.listsMoreThanTenThousandOpenOrders`.
