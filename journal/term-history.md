# Finding replaced entries after the log is pruned

## Problem

An archive that was down during a rollback ends with entries that the cluster has replaced. It finds that by comparing its
last entry with an operator's. If the operators have pruned that entry and no other archive answers, nothing showed the
difference, and history reads returned fills that are not part of the exchange's history.

## Options

None of these is a matter of speed, so only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Drop to the last checkpoint before every hole | Correct, but each hole would lose up to an epoch of genuine history that may have no other copy |
| Log each `declare-lost` | The first plan. It misses a rolled-back disk that replaces entries which no client saw, with no administrator involved |
| Infer a rollback from a jump in log time | An idle exchange has such jumps too |
| A new entry kind at each leader's start | Changes every position and adds a write to each failover |
| **The term in two unused header bytes, and the terms' first entries in the cluster state** | Exact for declared and undeclared rollbacks, and no new entry |

## Design

Raft replaces entries only from the first entry of a new term on, and log time makes the new entries later than the old.
An operator that answers "pruned" adds the time at which the term of that position began. An older copy is replaced, and the
archive takes the path that it has for a restore. The state keeps 1,024 terms, 24 kB. Before those, the answer is "unknown",
which the archive treats as replaced.

## Limits

- The table is part of the state digest, so it needs rules version 5.
- It assumes, as the archive watermark does, that the new leader's clock is past the replaced entries' times.
- An archive that restarts serves what it has until it reaches an operator.

## Independent test (model-labelled)

One run on real processes with one archive, which was down while the operators pruned. After a rollback of all disks with `declare-lost` of an operator, it abandoned the replaced entries,
and the first history read after its start had no replaced trade and named the gap. After a mere leader change it kept a trade from after its last checkpoint.

A recovery can take its term from the clock. By reading the code, its 16 recorded bits then equal the previous term's in 1 of 65,536 cases, and that term's start is not recorded.
So an entry no longer carries bits of the Raft term. A new leader takes the last recorded tag plus one, which cannot equal it. More bits would have
changed the entry header, and only made the collision rarer.
