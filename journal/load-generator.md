# The load generator and the promise check

## Problem

A run has 30 million messages, 16 million preloaded orders and up to 1,000 load machines that return 50 KB each. The
check must still notice one lost or repeated order, and the generator must not add to a p99 of under a millisecond.

## Checking without a history

A client cannot tell a lost order from a filled one by itself. The options, weighed on paper; only the last was built:

| Option | Cost | Verdict |
| --- | --- | --- |
| Record every request and result, and check offline | About 100 bytes a message: 3 GB a run | Does not fit 50 KB a machine |
| Every session takes its private stream | One more event for each command on the gateways, which the workload does not ask for | Would change what is measured |
| Additive fingerprints | Three 64-bit sums for each market and set | Chosen |

Clients sum a hash of each order that they see close or find missing; a subscriber of all markets sums the same over the
feed's removals. The sums must be equal, and they add across machines. With a difference of one order, the difference of
the id sums names it. Order ids are consecutive, so count, minimum, maximum and sum of the acknowledged ids also expose an
execution that no client was told of, even one that traded away at once. `PlantedBugTest` has 18 bugs, each caught under
20 seeds.

On a real cluster, one order placed from the command line with a trader's key during `smoke.toml` was reported by three separate
checks, each with its order id.

The price is that the sums mean something only if all processes read the same final state. They find it without talking:
each waits until the markets' sequence numbers stand still, and reports their sum before and after its reads. The first
run came back "not checked" for that reason. A finished worker closed its sockets, cancel-on-disconnect fired 750 ms
later, and the controller read a different state. Workers now log out.

## The longest gap from small results

A global gap is the intersection of every worker's gaps, but a worker with 20 messages a second has 12,000 gaps in ten
minutes. Keeping only each worker's longest and intersecting all lists would under-report, since a dropped gap looks like
an acknowledgment. Each list therefore carries the length of its longest dropped gap, and the merge takes the least bound
over the most complete lists. It is exact for gaps above that length and an upper bound below.

## Choosing targets in constant time

A cancel first takes an order on the wrong side of the oracle. The largest market holds about 3,000 orders of each maker,
so a scan after each oracle update would have put an estimated 5 to 20 µs on every cancel at the same moment. Each
(client, market) has a stack of its newest 64 orders and a heap for each side for the rest. An order leaves these while
a request names it, which removes the need for a map from id to order and keeps its terms exact for the checker.

A profile of one thread at 25,000 messages/s with 5,000 sessions (blocking, on a busy machine) showed the two heap roots
as the hottest Java frame, 10% of Java samples: every cancel looked at both. The price bounds now cover the heaps too; the
gain was not measured by itself. Java code was a small part of that thread's 71% of a core. Of its native samples outside
`epoll_wait`, 57% were socket writes, 23% reads and 20% TLS, and it allocated 2.2 MB/s. So system calls limit the
generator, and more threads, not less work for each message, are what lowers its send lag.

## Positions without a barrier

Every account opens its position with a limit order at exactly the start price, and each maker places one order for its
net opposite. They sum to zero and preloaded orders are at least a tick away, so they fill in any order of arrival.
