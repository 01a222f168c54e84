# Pacing small writes by the round trip

## Problem

Every thread wrote to a socket as soon as it had anything. On separate machines the leader then handled 140,000 packets a second
at 200,000 messages a second, and they queued in its tunnel. With 48 gateway shards, goodput collapsed from 400,000/s.

## Options

| Option | Verdict |
| --- | --- |
| One link for each gateway | Not built: it adds a handover between threads to every order, and leaves the peers', the feeds' and the clients' links as they are |
| A minimum interval between the leader's batches | Not built: it leaves the packets that the leader receives |
| Nagle's algorithm | Not built: with delayed acknowledgments, a write can wait 40 ms |
| Each link limits its small writes by the kernel's smoothed round trip | Chosen. It is one rule for all links, and tightens by itself under congestion |

One run on 27 machines switched the limit every 12 to 14 s. It had five operators, 8 gateways of three shards and 2 million
resting orders. Two figures in a cell are two separate phases.

| Offered/s | Writes in a round trip | Leader's packets/s, both ways | p50, ms | p99, ms | Echo's p99, ms |
| --- | --- | --- | --- | --- | --- |
| 200,000 | No limit | 139,000, 126,000 | 22, 24 | 70, 81 | 48, 42 |
| 200,000 | 4 | 59,000, 57,000 | 20, 22 | 37, 37 | 27, 25 |
| 200,000 | 2 | 47,000, 45,000 | 19, 22 | 39, 41 | 26, 25 |
| 200,000 | 1 | 37,000 | 25 | 47 | 30 |
| 400,000 | No limit, just after an overload | 128,000 | 26 | 117 | 93 |
| 400,000 | 4 | 54,000 | 27 | 60 | 36 |
| 400,000 | 2 | 44,000 | 26 | 57 | 33 |
| 600,000 | 2 | 43,000 | 31 | 68 | 47 |
| 600,000 | 1 | 37,000 | 33 | 57 | 31 |

The echo itself made about 20,000 of those packets a second. The later runs sent a fifth as many echoes from each machine.

## Tuning

The guess was that the four links between operators should be paced less than the many to shards. A variant therefore gave each thread a
budget of writes for each round trip, shared by its busy links. Each row is three phases of 6 to 8 s at 200,000/s, alternated within one run.

| Shards | Writes in a round trip | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 24 | 2 a link | 30, 24, 27 | 59, 43, 45 |
| 24 | 4 a link | 28, 21, 25 | 50, 38, 44 |
| 24 | 16 a thread, 2 to 8 a link | 24, 22, 26 | 46, 41, 51 |
| 24 | 16 a thread, 1 to 8 a link | 27, 27, 26 | 51, 52, 52 |
| 24 | 32 a thread, 2 to 16 a link | 25, 23, 24 | 46, 44, 46 |
| 48 | 2 a link | 24, 23, 22 | 60, 45, 42 |
| 48 | 4 a link | 23, 24, 22 | 45, 49, 39 |
| 48 | 32 a thread, 1 to 4 a link | 25, 24, 20 | 49, 83, 39 |
| 48 | The same, and 3 saved | 24, 23, 21 | 45, 58, 44 |
| 48 | 32 a thread, 1 to 2 a link, and 3 saved | 22, 22, 20 | 40, 56, 42 |

The differences are near the noise. At 600,000/s the last row had a p99 of 77 ms, against 145 and 154 ms with four writes. Its budget
binds only above 16 busy links in a thread, and the leader had 16 trading shards in each. So the budget was dropped without a commit, and
two writes with three saved were kept. The docs' figures for 16 gateways are those of the last row.

A path whose lowest round trip is under 0.2 ms is not paced, so one machine should be unaffected. That was not timed by itself.
