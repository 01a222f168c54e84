# Bounding the work of orders

## Orders behind a pending mass cancel

Removing a voided order was one of an order's 512 steps, so after a mass cancel of 100,000 best asks, market orders got no
fill for 500 ms.

| Option | Fault |
| --- | --- |
| The taker removes them all | Two events each: about 10 MB of output from one command |
| The taker walks past them | 100,000 reads for every order |
| A cursor after the last voided order | Each new order at a better price resets it |
| A frontier, and a tree of the live orders before it (`LiveOrderIndex`, chosen) | The first taker still reads each voided order once |

A limit order cannot rest across voided orders that the feed still shows, so its remainder is cancelled as before.

## Budgets

A frame of 256 orders could take 131,072 steps. A budget for each frame would not bound a batch, and one for the batch alone
would let one account take it from all others, so there is one for each account and one for the batch. Orders of up to 16
steps are neither counted nor limited, which keeps the bookkeeping off the usual path.

An unfillable FOK order ran a margin check for each maker and searched its list of parties linearly. It now first sums the
makers' lots, and finds parties by hash.

Stops fired by market id, so 100,000 in one market delayed every later market. Markets now take turns. Reserving margin for
stops would break bracket orders, so they only need positive equity, and are limited to 1,024 for an account in a market.

## Scan slices

A routine scan has a budget of 256 instead of 2,048. The gain hold already marks the times at which accounts may await
liquidation, so it selects the large budget. Unused account ids cost nothing, because one deposit to id 4,194,303 would
otherwise make each scan take 16,384 batches.
