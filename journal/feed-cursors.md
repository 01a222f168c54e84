# Feed cursors, and feeds at a million messages a second

## Problem
At 1,000,000 messages/s the order-level feed lagged by over a second, every subscriber had gaps, and the bench skipped its
comparison with the feed. Markets and fills had separate resume logic, replays were pushed and then paused, a burst could
close a subscriber that kept up, and the web API polled the engine to tell a quiet feed from a stalled one.

One message causes 14.6 deliveries. CPU time before the changes, at 600,000/s on a busy Xeon:

| Threads | Cores | Largest parts |
| --- | --- | --- |
| 6 trading shards | 5.0 | Sockets 49%, TLS 18% |
| 6 load threads | 5.6 | Sockets 34%, TLS 13%, drawing 11% |
| 3 feed shards | 1.1 | Socket writes 29%, TLS 18%, copies 10% |
| The operators' 3 feed threads | 0.75 | Routing and history 65% |
| 2 order-port threads | 0.9 | Sockets 54%, TLS 19% |
| The generator's subscribers | 2.4 | Checking 40%, the SDK's dispatch 33% |

At 1,000,000/s the feeds need about five cores. With 25 of 32 CPUs claimed by polling threads, they share seven with
snapshots and compilers, and each feed thread waited twice as long as it ran.

## Design
| Option | Verdict |
| --- | --- |
| One stream class in which each subscriber has a cursor | Chosen. A refused page is the only cause of a gap |
| A new message for pages | Not built. A gateway would need the old replay too, for released operators |
| A page as a subscription that ends at the next reported position | Chosen. A released operator or a relay ignores the flag and sends more, so no version is detected |
| Serving every lagging subscriber by pages | Built first. Deliveries fell from 15 to 1 million/s in one run |
| A shared backlog of live events at the gateway, and pages only before it | Chosen |
| A subscription id in `Subscribe` | Not built. Released gateways refuse a longer request, and `subscribeNumber` already is an id |
| Sequence numbers restored with a snapshot | Not built. Released operators need the query to the engine anyway |
| Replays only while the operator's pipeline is empty | Replaced by a share of the thread. A saturated thread never started the streams of a gateway that had changed its source. That fits three runs with 1 to 2 million deliveries/s, but was shown only in a unit test |
| Four live links for a feed shard | Chosen, because one connection capped separate machines near 900,000/s. Not measured there |

The gateway alone decides whether a feed is stalled. The SDK still probes a silent connection, for frozen and released gateways.

## Measurements
`growth.toml` shortened to 12 s at 1,000,000/s, with a snapshot, and 8 s with 245,000 fills/s, on 2 million resting orders and an idle
32-core EPYC. Each row is one run; pairs are the two phases.

| Version | Gateways, load threads | Steal, s | p99, ms | Refused | Send lag p99, ms | Feed p99, ms | Gaps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 47be20bf | 4, 8 | 21 | 5,145, 86 | 47%, 3% | 9.8, 7.3 | 1,843, 463 | 133 |
| 47be20bf | 4, 8 | 1 | 46, 32 | Under 0.1%, 0 | 25.5, 13.6 | 660, 55 | 248 |
| Cursors and pages | 4, 8 | 16 | 30, 252 | 0, 16% | 9.3, 9.8 | 676, 1,221 | 52 |
| The same, no polling | 4, 8 | 1 | 199, 1,278 | 1%, 67% | 11.8, 8.6 | 68, 20 | 0 |
| The same, no polling, 4 shards | 4, 12 | 2 | 80, 208 | 0.5%, 14% | 12.1, 14.0 | 163, 500 | 68 |
| Backlog, 4 ms blocks, generator changes | 4, 8 | 17 | 234, 18 | 7%, 0 | 6.4, 4.0 | 1,245, 877 | 188 |
| The same | 3, 8 | 1 | 23, 44 | 0, 0.4% | 4.1, 4.6 | 111, 24 | 0 |
| The same | 3, 6 | 2 | 31, 39 | 0, 0 | 15.9, 15.7 | 79, 181 | 0 |
| The same | 3, 9 | 7 | 28, 60 | 0, 5% | 3.1, 4.5 | 291, 256 | 0 |

The backlog and the 4 ms blocks were not timed apart. Three gateways and eight load threads became the default at such rates.

**The generator's part,** which improves no server: that default; drawing ahead on a thread that is never idle; and checking a run of
events at once with CRC32C. Send lag fell from 9.3 to 4.1 ms, and the makers' subscribers from 1.86 to 1.16 cores.

**At full size,** on 9dbde666, with three fresh seeds and a shorter warm-up. Pairs are the minute at 1,000,000/s and the phase with many fills,
which starts with the queues of the peak before it.

| Steal, s | p99, ms | Refused | Feed p99, ms | Gaps | Acknowledged at 2,000,000/s |
| --- | --- | --- | --- | --- | --- |
| 20 | 27, 151 | 0, 3.4% | 26, 729 | 0, 239 | 1.44 million/s |
| 3 | 23, 67 | 0, 1.8% | 55, 389 | 0, 117 | 1.26 |
| 1 | 38, 1,032 | 0.1%, 6.2% | 136, 1,114 | 0, 1,077 | 1.03 |

So the bounds are missed. A burst brings 29,000 messages in 10 ms, and the engine took 0.78 µs for each in the runs without polling. That alone
is a queue of 12 ms. `crash.toml`, with cursors and pages only, liquidated 43,823 times with no gap and no skipped check, and a feed p99 of 262 ms.

The gaps came when the feed lagged by about the second that the operators' one ring held, presumably at a change of source. Market events
now have a ring of their own, which holds about 4 s at that rate (computed) and costs 256 MiB. That was not measured at full size.

## What did not help
- Compiling without the cold branches: the subscribers took 1.07 cores with the flags and 1.08 without.
- Reading a record's header once in the operator: 90 to 141 ns a message against 106 to 148, within the noise.
- Taking events one by one in the listener's own loop left over half of the cost, in about 20 buffer reads for each.

## Independent test (model-labelled)
On real processes, 22 live, slow and repeatedly resuming readers of `MARKET`, `ACCOUNT` and `FILLS` used four gateways, at 500 to 10,000 trades/s.
Four runs had killed relays, a frozen gateway, paused and restarted operators, handoffs from b9a7f895, its SDK, and gateways of each release with
relays and operators of the other. A billion deliveries had no unmarked gap and no differing market event. No reader that kept up got a `GAP`.
Marked gaps came only with a released server, or after an operator's restart or a handoff. A restarted source refuses old pages although another operator holds them.

| Subject | Verdict |
| --- | --- |
| The generator's check of runs | Finds each lost, repeated and reordered event (`StreamCheckerTest`). It ignored the loss of a stream's first or last events, which the SDK reports; that now violates P3 |
| `FeedTest`, a burst of resumes | Allowed one or two replays; now exactly one |
| `FeedTest`, the slow reader | The delay is right: it gets no more events, so the periodic check closes it. A new test keeps the immediate close at a write |
| `FeedAgentTest`, `RelayTest`, `StreamHistoryTest`, `SubscriptionTest`, `ScriptedShard`, `TestClient` | As strict |
| The SDK | Some sources need edits besides recompiling, which the changelog now gives |

In the upgrade at 10,000 trades/s, on an overloaded host, `upgrade run` timed out after 180 s while it waited for a restarted server. Trading and feeds went on.
That server was first taken for the archive, which its log shows to have been back in 5 s. It was the first gateway: its restart took 7 s, so it was excluded from the witnesses, and the
three gateways of b9a7f895 could not confirm its readmission. That build lacked the [fix](witness-set.md#independent-test). With it, the same upgrade completes although that gateway's start is paused for 8 s.

## One interval instead of three
After the changes above, the feed's p99 on `reference.toml` rose from 4.1-4.9 to 6.9-12.6 ms. The guess was the interval of 4 ms. It was wrong: with the interval forced to 0.8 ms in half
of the periods of one run, the median was 3.2 against 3.3 ms. That workload has about 200,000 events a second, below the threshold.

By the code, the four links were one cause. An operator writes to them one after another. The first frame to arrive started a publication, and the other three waited for the next one, at the
root gateway and again behind its relay. Now the operator alone paces events, and gateways pass them on at once. That adds writes to subscribers, so a feed shard has two links instead of four. The log has one
connection with about as many bytes, so it should reach a limit first.

The other cause is scheduling. With 25 CPUs claimed, the feed shards ran 1.2 to 1.4 CPUs and waited 1.2 to 1.7. With 21 claimed they waited 0.25. That fits Linux's search for an idle CPU,
which ends when the machine is about 85% busy.

With two links, 4 million orders and a quiet host, the median p99 of periods of 0.27 s was 4.1 ms, against 5.1 ms with four links on another host. The whole run's p99 was 6.6 ms, with
[stalls of a gateway's sync](slowest-log.md#the-series-of-stalls). An interval of 2 ms raised the feed's median from 1.5 to 2.0 ms and that p99 to 4.3 ms. It lowered the orders' by 39 µs, which is near the noise, and was not adopted.
