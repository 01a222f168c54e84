# found-clients-06: CCXT misses an order's first fill, and an amend to 0 does nothing

State: fixed.

Found by an independent model tester, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In `watchOrders`, an order that traded on entry lacked its first trade | The user stream sent `NEW` after the trades, or never, and CCXT attaches a trade only to an order that it knows | `NEW` precedes the trades of an order's entry | `OrderUpdateTest` |
| `lucerna order amend --quantity 0` exited with 0 and changed nothing | The protocol reads 0 as "keep the value" | `--quantity` and `--price` must be positive | `OrderCommandTest` |

**Cost.** One more event for an order that closes on entry. The engine's event does not tell that from an amend that fills an order, so the stream goes by
the order id. An untraded order from before the gateway's session can therefore get a `NEW` just before such an amend's trades.
