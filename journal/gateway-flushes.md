# When a gateway writes to a socket

## Problem
A profile of one shard (6,700 sessions, 33,000 messages/s, with private streams, depth and full feeds) put 42% of its
time in `send`, about 16 µs a call, against 6% in `recv`. In the first version, events were flushed 1 ms after they
arrived even while answers waited, and each market's depth was fanned out in a burst of its own.

## Changes
- Events are flushed only in an idle duty cycle, one connection at a time, until they are overdue. Market events and
  fills wait 1 to 2.5 ms. Order events, depth and heartbeats wait 10 to 30 ms.
- Depth is scheduled by client, not by market: the writes are spread evenly and one carries all of a client's markets.
  The price is two queries a market and interval in place of one.
- At most 8 answers are flushed between two polls, down from 32.

## Measurements
All were taken on a 32-core machine with a load average of 45 to 105 from other work, so **they do not establish a
gain**, and the three changes were not measured separately. Runs alternated.

| Run | Version | p50 | p99 | Flushes a message |
| --- | --- | --- | --- | --- |
| 13,400 sessions, 67,000/s, 2 spinning shards | Before | 5.5, 4.3 ms | 28.5, 22.9 ms | |
| | After | 2.5, 0.7 ms | 14.8, 11.0 ms | |
| 6,700 sessions, 33,000/s, 1 blocking shard | Before | 3.3, 8.7 ms | 16.4, 85.4 ms | 0.79, 0.58 |
| | After | 3.5, 4.2 ms | 31.4, 38.0 ms | 0.67, 0.61 |

The earlier scheme is the parent of the commit "Flush events only while a shard is idle, and spread depth by client".

## Deoptimization at rare events
A handoff took branches that the compiler had pruned: 17 deoptimizations within 130 ms in one gateway, in admission and
result handling among others. With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` the same run had none at the
handoff. User time a message was 10.3 and 11.5 µs with the flags, and 9.7 and 9.3 µs without, beside about 13 µs in
the kernel. The acknowledgment gap on the loaded machine did not change (55 and 59 ms).

## Logins
13,400 simultaneous logins at one gateway took 5.7 to 18 s on the loaded machine. In the slow runs the client's fixed
timeout abandoned queued handshakes and retried them, up to 48,000 times.

## Feeds at a handoff
The first version closed its feed links and then opened new ones, and could move to another operator of the retiring
cluster first. One loaded run showed a feed p99 of 1,048 ms. Links to the new cluster are now opened ahead of time, and
a source is left only once the next is connected. At 10,000 messages/s the feed p99 of the handoff phase
was 66 ms before; at 4,000/s it was 8 ms after (one loaded run each). The 1,048 ms run, at 200,000/s, was not repeated.

## One queue
No clean measurement ever supported the two tiers of delays, so they are gone. Events now share one queue, which is flushed
when no answer waits or after 2 ms. [Blocks](market-data-tier.md) provide the coalescing. This change was not timed by
itself. The 64 KiB limit on each read of a feed link went too: with long duty cycles it capped a shard's feed below the
rate of a crash, which can explain why operators closed such links.
