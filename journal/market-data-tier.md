# Market data as a tier of its own

## Problem
One message causes about 14 feed deliveries. The threads that carried orders made each one separately, and also accepted
every connection. At 1,000,000 messages/s a result waited behind market data in the gateway, the socket and the client.
An operator also sent every public event to every shard unless relays were configured by hand.

## Options
| Option | Verdict |
| --- | --- |
| A feed port with its own threads | Not built. It needs a new port in every firewall and client, and a fallback |
| A feed thread that writes to the trading connection | Not built. The TLS state would need a lock, and results would still queue behind events in the socket |
| A second session on the same port, whose connection moves to another thread after its login | Chosen. A slot range marks it, so no frame changed, and the new SDK works with a released gateway |
| Conflated depth on the second connection too | Not built. It doubles the sockets and handshakes of 40,000 traders. Depth is produced only while no answer waits |

Feed shards count within `shard_count`. They release events, so they must be witnesses, and a recovering operator asks
exactly the configured shards.

## Measurements
**Blocks alone.** 100,000 messages/s and 1.31 million deliveries/s on two shards, on a loaded machine, alternated:

| Version | Shards' user CPU, % of a core | Load threads' user CPU | p99, ms |
| --- | --- | --- | --- |
| Before | 52, 58, 54 | 79, 79, 75 | 13.6, 15.6, 13.7 |
| After | 50, 48, 52 | 81, 69, 78 | 10.3, 21.0, 12.2 |

That is about 35 ns a delivery in the gateway. The SDK only skips its lookup within a block and still makes one call for
each event; that gain is not measurable.

**The other changes.** The reference mix with 2 million resting orders and no checkpoint, in phases of 8 s (5 s at
2,000,000/s) on an otherwise idle 32-core machine. Each row adds one change, and has two runs. Steal is the time that the
run's CPUs waited for the host, which varied enough to hide everything but the first step.

| Version | Steal, s | p99 at 200,000/s | At 1,000,000/s | Feed p99 there | At 2,000,000/s offered |
| --- | --- | --- | --- | --- | --- |
| Two shards that do everything | 75, 69 | 4.4, 3.9 ms | 38, 37 ms | 132, 541 ms | 516, 647 ms |
| A feed shard beside them | 74, 161 | 4.3, 7.7 | 14, 12 | 51, 31 | 69, 89 |
| [Sessions spread by load](shard-balance.md) | 7, 152 | 2.1, 6.8 | 11, 17 | 19, 74 | 62, 97 |
| The generator draws ahead | 1, 14 | 1.06, 3.3 | 9.3, 12.5 | 21, 98 | 40, 83 |

The feed shard is a third thread, so its row includes the gain of more CPU. In all rows the generator takes full feeds on
a thread of their own; that was not measured apart. Neither generator change improves the product.

**Other mixes,** with all changes and under 1 s of steal, one run each:

| Mix | p99 | Feed p99 |
| --- | --- | --- |
| Makers that rarely batch, and 36,000 traders on depth | 1.4 ms | 6.9 ms |
| A quarter of the flow from traders, 400,000 depth updates/s, and 500,000 orders at one price | 2.9 ms | 5.8 ms |
| A hot market and a dominant maker, at 250,000/s | 1.5 ms | 14 ms |

A late subscriber read the deep queue's book in 3.0 s. On a noisy host the first mix had 4.8 ms (63 s of steal) against
10.4 ms for the release (104 s), and a feed p99 of 18 against 9.7 ms.

**Cost.** The feed's p99 is 5.3 ms at 200,000/s, over its bound of 5 ms. Feed shards block instead of polling, blocks wait
up to 1 ms, and half of the gateways are behind a relay. At 2,000,000/s the feed lags by 0.7 to 1.1 s and has marked gaps.

## The feed's tail
An operator's feed thread already sends once a millisecond, and each gateway on the way waited for its own 1 ms tick. A
gateway now publishes what arrives at once, unless it has published within 0.8 ms. This was not timed by itself.

The tail comes from scheduling. An event passes three or four blocking threads on the seven unclaimed CPUs. With those 60%
busy, each thread waited 1.2 to 2 times as long as it ran, as if every CPU had its own queue. Two explanations fit, and
neither was verified: the kernel stops searching for an idle CPU on a machine that polling keeps nearly full; and a
process's polling threads dilute the weight of its others.

A time slice of 100 µs lets a feed thread preempt when it wakes. It was switched on in every second phase of 4 s, in one run
at 200,000/s with 59 s of steal. The feed's p99 was 15.6 and 15.9 ms with it, against 21.9 and 18.9 ms.

## Relays
Gateways 0 and 1 take the public feeds from the operators, and each pair serves four more gateways through its client
port. An earlier run had one relay sending 82 MB/s with a feed p99 of 173 ms, so the tree is narrow and deep. A relay used
to refresh depth every 100 ms, which as a default would have broken the 20 ms interval; it now merges queries instead.
The tree has run in the simulator and on one machine only.

## Mistakes
- Large pages of orders moved to a follower, whose link always sent account 0. The bench's P2 check caught it.
- The second connection first chose its gateway by itself. It sends no requests, so it would have stayed on a frozen
  gateway for 15 s. It now follows the trading connection.
