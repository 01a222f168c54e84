# Administration that does what was asked

## Concurrent commands

24 `set-market` calls, four at a time, all succeeded and left 19 markets. Each read the highest market id and wrote the
next, so one listing replaced another. Two changes of one market lost an update in the same way.

| Option | Result |
| --- | --- |
| A command that only lists, and one that patches a market | It fixes these two, but each later read-then-write command needs its own fix |
| A lock on the administrator's host | It does not cover two hosts |
| Sign with the exchange's last `adminSequence` + 1, and plan again if that is stale | Chosen. The engine's replay check then acts as a compare-and-set for every command, with no change of rules |

That also removes the administrator's clock, with which one command from a day ahead blocked all others. The clock is
still used against release 0.1.0, which does not report the sequence, and by the asynchronous `Commands.administer`.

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
| Delay a forward step by 10 minutes, follow a backward one at once, and lose 1% while the log is ahead | Chosen. A 2 s timer takes 2.02 s. A lead of a day takes 100 days to lose, under an alarm |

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
