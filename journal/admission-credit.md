# Credit in the engine's time

## The problem
[The previous rules](overload.md) limited the queue to 16,384 requests, as "10 ms of the engine's time". That holds only at 0.6 µs a request. Leveraged traffic costs 1.3 to 4.5 µs, cancels had no limit, logins and reads
were not counted, and a falling result rate switched the rule off. What remained was the limit of 500 ms on the oldest request, which admits everything and then nothing. On separate machines a request waited 1.2 s
at the leader. With a slowed engine on one machine, p99 was 1.8 s, and the accepted rate swung between 5,000 and 10,500 a second.

## The design
The leader measures how long an executable entry waits for its engine and the hash, and sends that with each frame of outputs. A shard subtracts it from the latency that it sees. The rest is transit, which
refusals cannot shorten. Its credit is its result rate times the transit plus a target backlog. Nothing in it is a count or a size, so it follows whatever a request costs.

| Class | Backlog that it may fill |
| --- | --- |
| New orders of an owner that has all unanswered requests | 10 ms |
| New orders of an owner that has none | 20 ms, with a logarithmic scale between |
| Cancels and reduce-only orders | Unlimited, until they keep the queue from shrinking for 500 ms. Then 30 to 40 ms |
| Prices and administration | Unlimited |
| Logins; reads at the leader | One for 64 and for 32 requests of the credit. A profile put a login at about 8 orders |

All shards see the same backlog, so the order of the classes holds across gateways without any coordination.

## Options
| Option | Verdict |
| --- | --- |
| A queue in the gateway, released by credit and shed from its head | Not built. A session's requests execute in order, so a cancel could not overtake its own orders, and each shed request would rewrite the numbering of the next. With a backlog of 20 ms there is little to reorder. Its one gain is the start of an overload, below |
| A rate for each shard, computed by the leader | Needs each shard's demand, and bounds nothing between two updates. A window stops by itself when results stop |
| A probability of admission that falls with the backlog | On paper it oscillates once the overload factor times the feedback delay exceeds the width of the band, as between sites |
| The latency alone, without a report | It cannot tell a backlog from a slow disk. It remains as the fallback for a saturated link or disk and for a leader of 2dc7f208: 8 intervals of growth in place of 3, and 50 ms more |
| The wait from commit to verification | It includes the sync of the logged hash, so a slow disk would pass for a backlog |

## Wrong guesses
- **Transit as the mean latency minus the lowest wait.** That lets the credit cover an engine that loses its CPU at times, but a growing backlog then counted as transit too: 40 ms of it, which took 600 ms to decay. The difference now counts only while the lowest wait is under 20 ms.
- **The same growth detector for cancels.** It refused cancels that fitted in 20 of 80 simulator seeds, because other shards were still admitting orders. The rule of 500 ms without shrinking failed in 7, and in none of 120 once the simulated engine published its results entry by entry.
- **An equal share from the cluster's rate.** That figure comes with the feeds. While they stalled it stayed at three times the capacity, and p99 reached 200 ms. It is now capped at twice the shard's own rate.
- **Reads beyond the leader's share go to a follower.** A saturated follower answered one query for 16 entries, so their p99 was 4.8 s, and conflated depth had fallen from 8,000 to 300 updates a second on the release too. Queries now get a sixteenth of a busy engine's time.

## The simulator
At 4,000 requests a second of capacity and 12,000 offered, of which 2,400 are cancels:

| Figure, from the second second on | Before, six seeds | Now, 120 seeds |
| --- | --- | --- |
| Accepted in the worst second | 0 to 3,300 | Above 3,400; about 3,980 in the traced seeds |
| p99 without delayed links | 0.9 to 1.9 s | Within 50 ms of normal from the third second |
| Cancels refused | Up to 770 a second | None |

The first column had an engine that published 16 entries together, which exaggerates its swings.

## Real processes
`reference.toml` with 3 million orders and 40,300 sessions, on an idle 32-core machine. After 12 s at 200,000/s, the engines spun for eleven times their execution time, and 300,000/s were offered for 25 s.
Three alternated runs each, in order, **before the two corrections below.** The old build is the commit before the credit.

| Figure | Before | With the credit |
| --- | --- | --- |
| p99 at 200,000/s, normal engine, ms | 15.9, 3.6, 3.0 | 8.2, 3.7, 3.8 |
| Overload: p50, ms | 840, 745, 754 | 32, 29, 30 |
| p99 of the phase, ms | 5,145, 1,671, 1,565 | 778, 471, 692 |
| p99 of a second, from the fourth on, ms | 930 to 7,078 | 39 to 125 |
| **Accepted a second** | 114,000, 113,000, 125,000 | **75,000, 95,000, 83,000** |
| Cancels refused, which alone about equal the capacity | 9.0, 4.4, 4.0% | 11.4, 4.9, 6.9% |
| Reads' p99, s; conflated updates a second, of 40,000 | 5.0; 3,700 to 6,000 | 0.8 to 1.3; 40,000 |
| Logins a second, of which 20 are churn | 22 to 25 | 21 |

The first pair had 17 and 27 s of steal, and the others 0 to 5 s.

### A short backlog makes small batches
The accepted rate fell by 16 to 34%. The first guess was that the fair share admits costlier requests, but a load of makers alone lost as much. The likely cause is the fixed cost of a batch: 64 batches
in flight over 25 ms are 2,500 a second, where a backlog of a second had only full ones. The leader now leaves a sixth of its execution wait, and at most 3 ms, between partial batches. In the simulator, with
a batch that costs as much as 4 commands at 24,000 a second, that raised the accepted rate from 15,800 to 22,400, and p99 fell from 37 to 20 ms.

**That gain is not measured on real processes.** On five cores of a machine with a load average above 130, the credit accepted about 13,000 a second with or without it, and the old rules about 40,000.
Batches were rare there already, so their fixed cost may not be the whole cause.

### An engine that waits for a CPU
If the engine's wait is long at any load, the credit is below what is in flight, and shrinks with the rate. On simulated operators with mean CPU waits of 60 ms, the accepted rate fell from 2,400 to 95 a second.
The limits now end when the rate has halved and the latency has stayed high for 300 ms. They can start again, so an engine with a constant wait of 100 ms still has 23% refused at half of its capacity.
The same run moved 20 of 40 clients. A gateway now counts as isolated only after a silence that the leader's recent delays do not explain, and that seed moves none.

### The start of a starvation
The spacing of batches changed the timing of `SlowOperatorTest`, which then saw `NO_MAJORITY` on operators with mean CPU waits of 200 ms. That happened in 7 of 40 seeds, and in 6 without the spacing, always in the
first 4 s: the gateway learns the leader's delays only once they have ended. It now also names no lost majority while most operators have sent a late frame within 1.5 s. None of the 40 seeds shows it. The price is that a
majority which is lost directly after such delays is refused as `OVERLOADED` for up to 1.5 s.

## Where the time goes now
The limit starts after three intervals of growth, so that a stall refuses nothing. By then the backlog is 150 to 350 ms, and the first second of an overload has such a p99. Only a queue in the gateway could refuse those requests after the fact.
A slowdown of the engine that lasts about 100 ms and queues more than 50 ms now causes refusals; before, it had 500 ms.

## Independent test (model-labelled)
A model tester ran 1,200 to 2,000 sessions on real processes that shared four cores. The engines were interpreted, and were offered about five times what they executed. Each row is one run, and none broke a promise.

| Besides the overload | Result |
| --- | --- |
| The leader and a gateway are killed | No refusal in the last 8 s of calm |
| The leader and a gateway are frozen, 70% of the clients reconnect, all disks stall, and an idle period follows | No refusal afterwards. The slowest result took 12 s |
| 70% of the clients reconnect | One login a second before that. They were back after 10 s, and in a second run after 15 s |
| Operators of 2dc7f208 | The credit did not bound the backlog: p99 was 2.2 s, and 2% of the risk-reducing requests were refused, or 20% in the first 5 s |

The first two rows preceded the corrections of the batch interval and of ineffective limits.

Two faults are fixed, with `LoginCreditTest`:

- The logins of the administrator and of oracle keys waited behind every trader's.
- After a change of leader, held logins took all credit from revalidations, so a connected session got no fill and no private read.

These remain:

- A stall of 400 to 500 ms while the first backlog drains counts as proof that cancels alone do not fit. Cancels at a tenth of the capacity are then [refused](bugs/r7-overload-01-stall-limits-cancels.md) until it has drained. One real run refused 21% of the risk-reducing requests in the overload's first 5 s.
- A shard learns a key's scopes from a login. An oracle key that moves to a shard which has never seen it still waits, as does an admin key other than the first.
- A trader whose login waits can cancel nothing meanwhile.
