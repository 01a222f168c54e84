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

Two writes were chosen as the middle. A path whose lowest round trip is under 0.2 ms is not paced, so nothing changes on one machine.
