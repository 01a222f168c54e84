# Administration that does what was asked

## Concurrent commands

24 `set-market` calls, four at a time, all succeeded and left 19 markets. Each read the highest market id and wrote the
next, so one listing replaced another. Two changes of one market lost an update in the same way.

| Option | Result |
| --- | --- |
| A command that only lists, and one that patches a market | It fixes these two, but each later read-then-write command needs its own fix |
| A lock on the administrator's host | It does not cover two hosts |
| Sign with the exchange's last `adminSequence` + 1, and plan again if that is stale | Chosen. The engine's replay check then acts as a compare-and-set for every command, with no change of rules |

That also removes the administrator's clock, with which one command from a day ahead blocked all others. The asynchronous
`Commands.administer` first kept the clock, and so kept that fault for its callers. It now takes the number as an argument. Against
release 0.1.0, which does not report the sequence, the number comes from log time.

Others of the kind, found by reading the commands:

- Two commands could pick one session slot from their process ids. The loser exited with 1, "nothing was sent", even with
  a withdrawal in flight. A slot is now a file lock, and a lost session exits with 5.
- An empty market argument, as from an unset shell variable, meant all markets.
- `create-account` failed for good once the highest account id existed, which a deposit can cause too.
- One command with the highest `adminSequence` ended administration for good.

A separate `list-market` command would stop every mistyped listing, but would break the documented first example.
Requiring `--tick` and `--lot`, which can never change afterwards, keeps that example.

## Wrong clocks

The median protects against one wrong clock, but not against a time server that steps all of them. Log time then stayed
a day ahead and ran at half speed, so a 2 s dead-man switch took 4.2 s.

| Option | Result |
| --- | --- |
| Never follow a step | A cluster that boots with a slow clock would need a restart after the correction |
| Let log time go back | Every deadline in the state would have to move |
| Delay a forward step by 10 minutes, follow a backward one at once, and lose 1% while the log is ahead | Chosen first. A 2 s timer took 2.02 s, but a lead of a day took 100 days to lose |

That choice was wrong. A suspended machine's monotonic clock stands still, so a suspension looks exactly like a forward step. After
one of 54 s, log time lagged: expired orders could trade, old prices were fresh, and no grace period began. No choice of a delay
fixes both cases, because for its first 2 s a suspension and 2 s of wrong clocks are the same input.

| Option | Result |
| --- | --- |
| Follow every step at once, and let log time go back | 2 s of wrong clocks cancel a day's good-till-date orders and pay a funding. The archive's keys and the handoff's lag need a time that never goes back |
| Append nothing until a step is confirmed | Right answers, but wrong clocks then stop a healthy majority, against P8 |
| Ask a machine that was not suspended | There is none when the whole host pauses, which is the case that we saw |
| Log both times as bounds, and give each rule the safe one | Chosen. What only withholds (no trade, stale price, grace period) uses the later bound, and what cannot be undone (funding, removal) the earlier |

Durations run on a third time, which adds up the advances of the later bound, so no deadline in the state moves when the clocks go
back. Log time then only stamps events and divides epochs, and can lose a lead at half speed: two days for one. A time that never
goes back needs at least one. The input with the bounds is absent while the clocks agree with the log, so it costs no log space.

- 2 s of clocks that are ahead fire the dead-man switches, and remove a good-till-date order that a taker meets in that time. A
  suspension requires both, and cancelling is the safe side.
- Right after a suspension the leader's samples of its peers are old, and they outvoted its own clock for 50 ms, just when the
  queued requests arrive. It now waits for new samples. A new sample of just a majority was not enough: the simulator found a
  peer without the step and an old sample outvoting two clocks with it.
- Requests expire by the later bound, so a gateway sends a heartbeat as soon as the leader's time steps.

## Time to react after an outage

The runbook told the administrator to set cancel-only after the restart, but the oracle's first report liquidated accounts
before that command could run.

| Option | Result |
| --- | --- |
| A start-up option | The majority usually returns with nobody at hand |
| The leader logs an input after an outage | Gateway inputs could precede it. The gap between two batch times says the same and is in the log already |
| No liquidation at all for a while | A bankrupt account would go on losing other people's money |
| For 30 s after a gap of 5 s, liquidate only bankrupt accounts | Chosen. Each mark move in that time starts a gain hold, because accounts may be under their margin |

The first version of this rule let colluders gain at a constant index in 3 of `CollusionTest`'s 200 seeds: they could move
the basis and the funding rate against a spared account. Neither is now sampled during the grace period.

The two durations are judgments, not measurements.

## A second search

| Fault | Fix |
| --- | --- |
| After `restore --accept-loss`, `create-account` gave out an account id and a key id of the lost history again. A secret follows from its key id, so the earlier trader held the new trader's key | The restore skips 10,000 ids of each kind. Deriving secrets from the history id would replace every trader's key; a counter on the administrator's host covers one host |
| `settle-market` with a misplaced decimal point moved every position's value for good | A price outside the band needs `--outside-band` |
| `wallet --fund`, repeated after a lost reply, created the money twice | It takes `--request-id`, as `deposit` does |
| One ticker read on a gateway whose clock was a day ahead erased the 24-hour statistics, and such a step closed the web API's sessions as idle | Reads remove nothing, and idleness uses the monotonic clock |
