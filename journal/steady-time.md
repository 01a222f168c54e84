# Steady time

## The problem

Under rules version 4 every duration came from the wall clocks, and the engine guessed from quarter-step changes whether a step had been undone.
Clock steps caused 29 of the journal's bugs (model-labelled). In the next one, clocks that stepped by 20 hours and then by 22 fired a
dead-man switch of 10 minutes after 14 s. Each fix had moved the guess's boundary, and none could remove it.

## Durations

| Option | Result |
| --- | --- |
| Narrow the engine's tolerance to the sampling error | Not built. It fixes that one case, and a lasting step still fires timers |
| Give each timer a wall deadline too, which withholds its orders | Not built. It covers a pause that the hypervisor hides, but keeps the suspended orders and their states, and wrong clocks stop every guarded order |
| The leader logs a monotonic time, and a new leader adds the age of the last batch | Used for handoffs only. A restarted or lagging operator does not know that age |
| The leader logs a monotonic time, and the others copy it from its status messages | Chosen |

`SteadyTimeTest` arms a timer of 20 s, steps random clocks by up to 22 hours, and kills or pauses operators. The timer fired within 25 ms
of its deadline in 150 of 150 seeds. Through a handoff to clocks that were 800 ms off, it fired 5 ms late under each rules version.

**A failure.** In the first version, seed 1 fired at once. The leader had died within 50 ms of its election, before its first status with a steady time, so its
successor took 60 s from the stepped wall clocks. A leader now sends a new steady time at once, and a peer accepts it before the link's first probe.

After a restart of all operators with two clocks that disagree, the later one measures the outage. It can cancel orders early, with an event. The earlier
one would let them trade past their deadline, and keep old prices fresh.

**Rounding.** Both clocks are truncated to milliseconds at different instants, so their difference alternated between two values, and a timer of 2,000 ms
fired after 1,999 ms of log time. The logged steady time now keeps the lower difference, and lags its clock by under 1 ms. Aligning log time instead
would stamp events before their requests were sent.

## Wall time

Good-till-date orders and funding still need the bounds `earliest` and `latest`, but the engine only compares deadlines with them.
Each operator used to filter the steps of its own clock, so a starting one had to guess from its peers' clocks whether it had started during a step. Now the filter
runs on the median, and its result is copied among the operators by the same `SharedClock` as steady time.

## Request lifetimes

| Option | Result |
| --- | --- |
| Send the stamping time too | Not built. It adds bytes to every frame, and a request still outlives a small undone step |
| Stamp with steady time | Not built. A request would outlive a hidden pause, against `ClockJumpTest.requestFromBeforeASuspensionOfTheMajorityExpires` |
| Stamp with a time that takes the greater advance of steady and wall time, sent as a negative `expiresAtMs` | Chosen. A forward step expires the requests in flight, as before |

## Cost

Each batch has 14 more bytes. A pause that the hypervisor hides from `CLOCK_BOOTTIME` no longer counts toward timers.
The leader's monotonic clock is trusted, where the median used to outvote it.

| Lines | Before | After |
| --- | --- | --- |
| Operator: `LogClock`, `MedianClock`, `StepFilter`, `SourceClock`, `SharedClock` | 530 | 505 |
| Operator: `Sequencer`, `BatchClock` | 358 | 463 |
| Engine, for the current rules: `RuleClocks`, `Timers`, `UnconfirmedStep`, `EngineTimes` | 463 | 232 |
| Engine, for earlier rules only: `LegacyClockStep` | 0 | 272 |

The estimate that the total would shrink was wrong: earlier rules must replay, and absolute expiries still need the median and the step filter.
`LegacyClockStep` is a class and not a package, because it and the state refer to each other.

## An independent test

Another model tested the change, so its findings are model-labelled. Each fix has a test that failed without it.

| Sequence | Result | Fix |
| --- | --- | --- |
| All wall clocks step by 12 s, as after a hidden pause, and two markets report one after the other (real processes) | A solvent hedged account was liquidated, and its counterparty got a haircut | The excess of wall time over steady time ages prices and counts as an outage. Shifting the stored times costs nothing between steps. A wrong step delays liquidations by 30 s, as under rules version 4 |
| All operators restart, one with a clock that is an hour fast, and the third 3 s late (real processes) | A dead-man switch of 10 minutes fired at once | With two clocks that disagree, the leader waits until 10 s after its start. Waiting longer would let one wrong clock and one lost operator stop the exchange |
| The new cluster is down for 6 s just after a handoff, while the old one still runs (simulator) | The timer was late: the restarted operators took their replay of the last batch for the moment at which it was logged | That moment counts only on an operator that saw the old leader's log grow |
| Operators, gateway and SDK each of the last release or of this build, in all 8 combinations, with a login and an order during and after steps of 10 hours in each direction (real processes) | All 40 orders were accepted | |

At first the waiting leader accepted inputs and only delayed its batches, so a request was stamped with the fast clock and outlived its lifetime. It now accepts none.

No part of the operator's clock code proved unnecessary. The median, the step filter and the slewing serve absolute expiries, and the
remaining branches serve earlier rules.
