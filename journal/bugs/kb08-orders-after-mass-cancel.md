# kb08: Mass-cancelled orders are still read, and other orders are rejected against them

State: open.

Reads and post-only checks are fixed. What stays open is a limit order that crosses more than about 33,000 voided orders.

The manual listed it as a limit, and independent model testers showed it on real processes, also as reports-07. After an acknowledged mass cancel,
`DepthQuery` and `v1/depth` showed its orders, a post-only order was `POST_ONLY_WOULD_CROSS`, and a limit order was cancelled with `MATCH_LIMIT`.

## Cause

A mass cancel only voids its orders, and later batches remove them in slices. Until then they are in the book and in the feed.

## Fix

An operator answers a depth or book read with the empty reply while the market has voided orders, and the gateway asks again, as it does for a
lagging follower. Filtering them from the reply was rejected: a reply is the book at its sequence number, and clients join it with the feed.
The conflated depth may lag, so its queries carry the account id -1 and do not wait.

Under rules version 4 a post-only order is rejected only against an order that can trade. An order that can rest removes the voided and expired
orders in its way beyond its step limit, from a budget of 32,768 for the batch.

## What is left

An order cannot rest across orders that the feed still shows, so it must remove them all first. The budget keeps that below the output that a
batch's match steps can already have. So such an order is cancelled with `MATCH_LIMIT`, and each repetition removes another 33,000.

**Failed attempt.** The budget was removed. Accounts with the default 100,000 asks each mass-cancelled them, and a bid in the same batch crossed them all.
Each row is one run of the engine alone, with a heap of 2 GiB, on a shared machine.

| Accounts | The batch's time | Its output | The bid |
| --- | --- | --- | --- |
| 1 | 71 ms | 14 MB | Rests |
| 10 | 205 ms | 138 MB | Rests |
| 30 | 607 ms | 414 MB | Rests |
| 80 | | `OutOfMemoryError` | No result |
| 80, with the budget | 140 ms | 4.6 MB | Does not rest |

Such a batch is in the log, so it would stop every operator at every replay, although a majority must accept orders. The change was undone.
No heap suffices: accounts together can void 2^28 orders, which is 37 GB of events.

No rule keeps all of these: a batch has a bounded output, each removal has its own book event, the feed is never crossed, and an order's result in its
own batch says whether it rests. Each way out breaks programs that follow the manual:

| Option | What breaks |
| --- | --- |
| Rest across the voided orders | The feed's book is crossed until they are removed |
| One event that clears a range of the book | Subscribers of an earlier release skip it, and keep the orders for good |
| That event, followed by each order's own | Those subscribers have a crossed book until then: a wrong answer in place of a refusal |
| Hold the order until they are removed | It is open but in no book, and takes liquidity batches after its result |
| Refuse the order and let the client repeat it | It does not rest either, and a refused request may have no effect, so it could not remove any |
| Execute no input until they are removed | One account's mass cancel stops the exchange, and an order in the same batch still meets them |
| A budget of 131,072, for one default account | Only the number changes: two accounts exceed it |
| Remove each mass cancel's orders at once, and refuse it beyond a budget | An account with many orders cannot cancel them in one step, and a dead-man switch cannot be refused |

## Cost

A book read waits until the market's voided orders are removed, and is refused with `OVERLOADED` after 5 s.
A batch can have 32,768 more removals. During an upgrade, an old gateway's conflated depth waits too.

## Tests

`BoundedWorkTest.postOnlyOrderIsRejectedOnlyAgainstOrdersThatCanTrade` and `ordersReachTheLiquidityBehindAPendingMassCancel` failed before the fix.
`VoidedBookReadTest` and `FeedQueryTest` cover the reads. `VoidedBookReadTest.orderRestsAcrossAnyNumberOfVoidedOrders` shows the rest, as an
expected failure.
