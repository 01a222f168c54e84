# The reconnect loop

## The problem
On separate machines, with 100,000 leveraged traders and no fault, clients logged in 7,000 to 15,000 times a second for 195 s, also after the offered rate had fallen.
Logins and the reads that follow them took up to 30% of the leader's engine, and results fell from 760,000 to 190,000 a second. Two followers closed feed links that were not read.
`growth.toml` at 3,000,000/s had 4,200 logins a second. The guess was that the SDK takes a slow cluster for a lost gateway.

## The search
2dc7f208 ran on real processes that shared five cores, with a counter for each call path that opens a connection. Its engines slept for each byte of an entry, so that they executed about
8,000 or 22,000 messages a second, and were offered 2.5 times that for 30 s. A queueing discipline in a network namespace capped one kind of link. Each row is one run.

| Besides the slow engine | Sessions | Connections opened without a fault | Path |
| --- | --- | --- | --- |
| Nothing | 8,000 | About 35 | `Rebalance` |
| Clients' links at 130% of their normal traffic, with a queue of 1 s | 4,000 | 100 | A heartbeat unanswered for 300 ms started a search. Its login timed out, executed later, and ended the connection in use |
| Clients' links at 85%, with a queue of 30 ms | 4,000 | None above 10 in 5 s | |
| Feed links at 100%, with a queue of 1 s | 4,000 | None above 5 in 5 s | |
| **Feed links at 30%** | 4,000, of which 1,000 subscribe to depth | **1,400, which went on in the calm phase** | `CutOff` |

So the guess was wrong for a slow engine alone: the gateway's `OutcomeUnknown` and its heartbeat replies keep a session where it is.

**The loop comes from the feeds.** A gateway whose feed source has stalled for 2 s sends its subscribers `CutOff`, the same notice as for a lost leader. The SDK logs in at another gateway, which
accepts, because it reaches the leader. A successful login reset the SDK's backoff. When every gateway's feeds stall, each subscriber therefore moves again 2 to 2.5 s later, and each move
restarts its subscriptions and reads. No connection is reported as lost, so the load generator counted nothing.

That period predicts 4,000 to 5,000 logins a second for the 10,000 depth subscribers of `growth.toml`, where 4,200 were counted. It would take 20,000 subscribers to explain the larger run, whose
number is not recorded. Neither run was repeated on separate machines, so their cause is inferred. The simulator shows the same period when it holds the operators' feed links.

Three smaller causes turned up:

- Gateways answered no heartbeat of an observer. The web API's observer sessions therefore reconnected every 2 to 5 s while their reads were slow.
- Four slow requests in a second opened two probes with full handshakes, although the gateway answered heartbeats at once.
- A late heartbeat marked the gateway as cut off until the next result, which repeated the search.

## The design
| Signal | Before | Now |
| --- | --- | --- |
| A stalled feed | A login elsewhere, and again after 2 s | `CutOff.isFeedOnly`. The search ends at a `Hello` with `hasFeedStall`, and has a backoff of its own, from 2 to 16 s with jitter, which no login resets |
| A late heartbeat | A login elsewhere | The same search at the same time, but it ends if the gateway answers before another one has sent its `Hello` |
| Slow requests | Two probes | One heartbeat. Probes follow only if that is slow too, with a backoff from 1 to 32 s, and not for 5 s after a refusal for overload |
| No reply for 2 s | The link is closed | The heartbeat's round trip is added |

No timeout for a lost gateway is longer, except the last by a measured round trip. Released clients ignore the new fields and still move, so the gateway bounds what they cost: under
overload logins wait for [credit](admission-credit.md), and no session is asked to move. Resends already had a budget for each account.

Rejected:

- Evidence shared by the sessions of a thread, such as a recent frame from the same gateway. It helps only processes with many sessions, and would keep a session on a stuck shard.
- A first round-trip estimate from the login's handshake. It was built and removed: a cold JVM's handshake would delay the next failover by up to 600 ms.
- Refusing logins at a gateway whose feeds are stalled. It cannot tell a subscriber that searches from a trader whose gateway has died.
- A login budget for each session at the gateway. A session that moves meets each gateway only once in a round.

## What remains
A gateway still closes a subscriber's connection after 10 s without any current feed source. Each subscriber still spends a handshake on its first search.

## Independent test (model-labelled)
On real processes, an overload without a fault moved no client: 2,015 sessions logged in once a second, which is the workload's churn. Acknowledgments continued while a gateway was frozen for 8 s under overload.
The audit passed ten faults, without its time limits. They included a gateway with a full disk, one with each direction blocked, and one isolated with the leader. Stalled feed links were not tested.
