# Leadership follows service

## Problem

Raft keeps a leader for as long as it hears a majority. At 864b79d, on 20 machines at 200,000/s, a leader without gateways
stopped trading for 46 s with no alarm, a capped or throttled one refused 53 to 91% of the orders, and a new cluster without
gateways took over and could not be aborted.

## Options

| Option | Verdict |
| --- | --- |
| Followers forward the inputs of gateways that miss the leader | Rejected on paper: a second order path, which does nothing for a slow leader |
| Gateways complain, and followers depose the leader | Rejected on paper: a gateway cannot tell whether another operator would do better |
| The leader steps down above a fixed latency | Rejected on paper: overload would rotate the leader without end |
| Every operator measures the same two figures, and the leader hands over to a clearly better one | Chosen. It also replaces the rule for a full disk, and gives the handoff its condition |

The probes ride on the status frames, every 50 ms. They wait in the links' queues and not in the engine's, so an overloaded
engine does not look like a slow leader.

## What failed

| First version | Found by | Change |
| --- | --- | --- |
| A stalled order-port thread looked like a loss of all gateways: 5 handovers in 20 s on starved CPUs | `StarvationTest` | The required evidence grows with the successor's own delay |
| An operator remembered its delay at its handover, and was chosen again once its successor's queue had grown longer | All links capped: 6 new terms | An operator that was slow is not chosen for speed until a leader is quick |
| Most of those terms were elections, because the simulated interface sent a whole flush before any heartbeat | The same trace | The model sends packets |
| A shard counted for a follower after 1 s, so a leader that was capped 0.4 s after the start stayed | Seed 7050, a gap of 1,086 ms | 400 ms |
| A session that moved restarted the gateway's 800 ms for its requests | Seed 4070, no answer in 1 s | The SDK reports them as unknown itself |
| The SDK reported a window full of unknown outcomes as `NO_MAJORITY` under overload | Reading, after run 1 had 555,290 such refusals | `OutcomeUnknown` says whether the gateway is cut off |
| The leader timeout halved after 5 s without a silence of 25 ms | Run 1: one election without a fault in 460 s | A silence of 14 ms bars it for 7 to 25 s. Run 2 had none in 250 s, which is too short to prove a difference |
| A handover waited until the successor had every entry, which a badly capped leader could not send | Seed 1224, a gap of 2,378 ms | After one timeout the successor campaigns anyway. This came after the runs below |
| One silent shard of 16 caused a handover without a fault | A run on 29 machines | A partial loss must last 200 ms longer. This came after the runs below |
| One lag sample let a new cluster with 400 ms syncs take over | `UpgradeTest`, 9 of 40 seeds | The lag must have stayed under the limit |

## Three leaders in 220 ms

The cause of that run was not reproduced. Two guesses were tested in `ElectionTest`:

- Rival candidates. With unequal logs and delays of 1 to 8 ms, 6 of 1,000 elections split the vote, and none had a second
  leader. A voter now stays with one candidate: no split, and the longest gap fell from 226 to 180 ms.
- A new leader that stalls under the gateways' resends. The leaders were about one timeout apart, which fits. It now gets two timeouts.

## Separate machines

22 virtual machines on shared hosts, with tunnels between them: 5 operators of 6 cores, 4 gateways and 8 workers of 4 cores,
and 3 green operators. The load was the reference flow from 40,300 sessions, with 2 million resting orders and a leverage of at most 4. The
p99 without a fault was 48 ms. Each figure is one event. Neither run had a violation; the check of orders against the feed was
undone, because the overload left every subscriber a marked gap.

| Fault, at 200,000/s | Run | Result | Gap | Refused |
| --- | --- | --- | --- | --- |
| Leader cut off from all gateways | 1 | Handover; `/health` 503 | 334 ms | 0 |
| The same, outbound only | 1 | Handover | 323 ms | 0 |
| Leader cut off from one gateway | 2 | Handover; the longest wait of a maker was 426 ms | 22 ms | 0 |
| One gateway cut off from all operators | 1 | Each session moved after its first refusal; the longest wait of a maker was 2.2 s | 14 ms | 47,000 |
| Leader capped at 200 Mbit/s | 2 | Handover after 1.0 s | 161 ms | 25,000 |
| Leader running 8 ms in 80 | 2 | Handover after 1.0 s | 158 ms | 47,000 |
| All capped at 200 Mbit/s for 22 s, with 4 operators up | 1 | 3 handovers in 3 s, then none | 518 ms | Over half |
| Leader's silent power loss at 350,000/s | 2 | One election | 80 ms | 0 |
| 600,000/s offered for 20 s | 2 | No election and no `NO_MAJORITY`; p99 3.4 s | 12 ms | 21% |
| Green cut off from the gateways | 1 | Not ready; a forced announcement was aborted before `SEAL` | 29 ms | 0 |
| An upgrade from 5 to 3 operators | 2 | Completed | 53 ms | 0 |

In run 1 the halved timeout replaced the capped and the throttled leader by election before any handover. Slow name resolution
was tested only in `HostResolverTest`.

## The handoff matrix

The matrix ran on machines of 4 and 6 cores, one exchange each, with the production JVM options. Blue's leader killed at green's report
had a gap of 293 ms, and the longest of all was 663 ms. So the earlier 1,181 ms did not recur, and holding back the handoff epoch's
snapshot was not built.

`cancel/blue_sealed` committed in two of two runs. Its syncs took a random 0 to 25 ms, and green committed `SEAL` 10 to 60 ms after blue,
so the cancellation could lose the race. A third run passed unchanged. The matrix now uses a fixed 25 ms, with which only the four cancellations have run; they passed. On 4 cores `diverge_green` failed because the divergent
operators had not started within 16 s; it passed on 6.

On one 32-core machine with a load average of 50 to 90, an upgrade had a gap of 14 ms at 40,000/s and of 31 ms at 200,000/s. That run had
a gap of 45 ms outside the handoff.
