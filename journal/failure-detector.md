# One failure detector and one leader placement

**Problem.** The election timeout was a setting with rules for doubling, halving, resetting and takeovers. Several classes moved the leader, each with its
own timer, and nothing knew sites. A client of a lost site's gateway waited 2.1 s.

| Option | Verdict |
| --- | --- |
| Mean plus four deviations, as in TCP | Rejected on paper: waits for a CPU have a heavy tail, and the mean is the heartbeat interval |
| 1.5 times the peak silence, decaying only over punctual intervals | Chosen. Starvation has few punctual intervals, so the peak lasts as long as its cause |
| Leader timeout plus one round trip | Built first. Gaps were 105 ms at 10 ms and 308 ms in the regional layout, against 93 and 271 ms before. It is now at least two round trips |
| One cost for each operator, and a transfer once the lost time exceeds a threshold | Rejected on paper: one missing shard of 16 would take 2.4 s |
| Ordered criteria with one hysteresis | Chosen. A property test shows that two operators never choose each other |
| The SDK leaves after 500 ms without a result | Rejected on paper: every failover or disk stall would move all sessions. The gateway answers a heartbeat instead |

The rules against split votes stay as they were, scaled by the round trip.

## Simulated

| Case | Before | After |
| --- | --- | --- |
| The leader's link capped to 9 kB/s: seeds with refusals | 8 of 8, with 33 to 342 | 1 of 20, with 4 |
| Mean CPU wait of 200 ms for 60 s, 4 seeds: new terms, seeds with `NO_MAJORITY` | 0, 3, 0, 1; 4 | 0, 1, 0, 2; 1 |
| The same: longest gap | 19 to 32 s | 15 to 27 s |
| The leader's site lost, round trips of 10, 30 and 36 ms: gap | 271 ms | 294 ms |
| The same: requests reported as unknown | 261 to 471 | 0 |

## Real processes

`sites.toml` with shorter phases, at 200,000/s on 32 otherwise idle cores. Each row is one run, with three gateways.

| Round trip | Gap | Longest wait of a maker | Refused in that phase |
| --- | --- | --- | --- |
| 2 ms | 77 ms | 1.04 s | 1.0% |
| 10 ms | 133 ms | Unbounded: two requests had no outcome at the end, which the run reported as a violation of P10 | 1.2% |

A repeat at 20,000/s showed that the two surviving gateways reach the limit of 20,000 descriptors. Some sessions then wait in their accept queues, and `lose_site`
never restarted the lost gateway. It now does, and the benchmark starts six gateways. The runs at 200,000/s were not repeated. Parallel attempts after a
session's first timeout were tried meanwhile, showed no gain, and were removed.

With six gateways at 20,000/s, nine tenths of it from traders, and a load average of 70 to 100, no promise was violated and the gap was 127 ms. But the 13,000 displaced sessions
took up to 16.5 s to log in again, and 9.7% of that phase was refused.

## What failed

| First version | Found by | Change |
| --- | --- | --- |
| An operator was blocked from leading only while its failed delay far exceeded its present one | All links capped: a third transfer | Any recent failure for slowness blocks it |
| A slow leader decided after 220 ms, and then waited 100 ms more for its queue | Capped link: refusals in 7 of 8 seeds | With a delay over two timeouts, the successor campaigns as soon as it can win |
| A gateway counted as cut off only if all operators were silent | Seed 9100251: 1,157 ms, beside an operator of its own site | A responsive minority counts too |
| A transfer awaited a successor that had just been lost | Seed 9300200: 1,471 ms | A silent successor is not awaited |
| That notice waited for the leader's recent delays | 4 of about 1,600 site seeds, with 1,018 to 1,128 ms | Only the name `NO_MAJORITY` waits for them |

## Independent test (by a model)
One run each on real processes, on a loaded machine:

| Run | Result |
| --- | --- |
| 10,000 messages and 10,000 reads a second. The leader paused four times and then lost power, was frozen, and was isolated. Transfers, one of them around a follower's restart | No violation and no refusal. The longest gap was 199 ms |
| This SDK at 3,000/s through an upgrade from b9a7f895, three transfers with the old gateways, and their restart | No violation and no refusal. The longest gap was 67 ms |
| `transfer-leader` to an unknown name, a gateway, a stopped operator and an operator of b9a7f895 | A clear error. The last takes 15 s, and that operator logs a warning for each repeat |

117 simulator seeds of `SITE_LOSS` from 9100200 passed. The faults found are [listed with overload](overload.md#independent-test-by-a-model).

`subscriberKeepsAGatewayThatAnswersHeartbeats` had lost its bound on the number of probes, which is restored. The replacements of `ElectionTimeoutTest` and `SuccessorChooserTest` keep every case,
with shorter times for a slow leader. `SITE_LOSS` is stricter. Through a gateway of b9a7f895 the SDK no longer probes, so by the code a read of over 2 s ends the connection, and an idle subscriber notices a frozen gateway only after 15 s.
