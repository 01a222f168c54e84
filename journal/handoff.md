# How the new cluster follows the old one

**Problem.** Green must execute blue's history exactly, at several times the live rate, survive its own faults meanwhile,
and take over within milliseconds.

- **The input position is in each entry's header.** Green appends blue's entries unchanged, and the state machine skips a
  position that it already covers. So green's operators may start from different checkpoints, and one whose checkpoint is
  too old loads a later one. Naming the checkpoint in green's configuration was rejected: blue may prune it before green
  has started. The cost is 8 bytes an entry.
- **Each entry names its generation.** After `COMMIT` the state's generation is green's, so blue's later entries have no
  effect without any further rule.
- **Exported entries carry 8 bytes of blue's output hash**, from a ring of the last million. Older entries carry none,
  which delays the detection of a divergence but cannot hide one, because the hash is a chain. The report at `SEAL`
  compares all 32 bytes.
- **Green imports from a follower**, so that blue's leader sends nothing more. It costs one hop in the pause. Green changes
  its source after 20 ms of silence while a handoff is announced.
- **Aborted ids stay in the state.** A new leader with a stale answer from the registry could otherwise announce an id
  again for which an `ABORT` certificate exists.
- **Lag is measured in log time**, and blue appends a batch every 5 ms while a handoff is announced. One comparison then
  covers both a slow green and an old report.

## Measurements
| Run | `SEAL` committed on blue to `COMMIT` on green |
| --- | --- |
| No load, a busy machine, cold classes and string concatenation through `invokedynamic` | 29 ms |
| 200,000/s, a machine with a load average of 57, classes preloaded, inline concatenation | 17 ms |
| 200,000/s, an idle machine | 7 ms |

In the last run green replayed 986,000 messages/s, with 2 million resting orders.

## Found by the simulator
After a handoff the gateways no longer witness blue, so one rolled-back blue disk and one operator down could lose
`COMMIT`; blue then logged `ABORT` and led again. An operator now also retires when a successor reports that it is active
or the registry confirms one.

## Choosing the moment of `SEAL`

With a fixed limit of 50 ms, checked once at the boundary, a handoff on VMs aborted at a lag of 52 ms, and most aborted on
a busy machine. An abort costs a whole epoch.

| Option | Verdict |
| --- | --- |
| Scale the limit with the election timeout | Not built: the VMs ran with the default timeout, and one sample still decides |
| A fixed limit of 250 ms | The audit used it. A stall of green at the boundary then becomes the clients' gap |
| Trade on, and seal when the lag falls under a limit that rises from 10 to 250 ms in 2 s | Chosen. A fast network seals at once, a slow one after a few hundred ms, and a stall of green costs no gap |

At first only the leader knew of a postponement, so its failure delayed the handoff by an epoch. A model's review objected,
and a new leader now derives it from the time of the last epoch end.

## The fault matrix on real processes

The audit follows the servers' logs for `Committed SEAL` and `Committed COMMIT`, and slows syncs to widen each step. A
hook in the servers would be exact, but would be a fault switch in production code.

| Run, 8 exchanges at once | Announcement | Result |
| --- | --- | --- |
| 1 | `upgrade announce` | The command took so long under load that two faults came after the handoff. One killed the active cluster: a gap of 10 s, rightly |
| 2 | The same, four epochs ahead, with a check that the fault is not late | The command took 8 to 18 s while all exchanges started JVMs; 13 of 15 stopped at that check |
| 3, at 1791780 | The registry's API | The figures below; one exchange stopped at that check |

The random audit still announces with the command.

These are the longest acknowledgment gaps of one run, with eight exchanges at once on 32 cores at 1,000 requests a second
each. They include the waits for a core. Nothing was lost, but **one case exceeded the limit of 1 s**.

| Fault | Handoffs | Outcome | Gap |
| --- | --- | --- | --- |
| None: three upgrades in a row, and each second attempt | 16 | Completed | 136-464 ms |
| Green absent, slow or divergent | 3 | Aborted | 86-208 ms |
| Green killed, or the clusters partitioned, before green's report | 3 | Aborted | 263-393 ms |
| The registry down across the boundary | 1 | Completed | 596 ms |
| A cancellation at four steps | 4 | Aborted until the report | 135-453 ms |
| Blue's leader killed, up to green's report | 5 | 1 aborted | 122-662 ms, and **1,181 ms** at the report |
| Blue's leader paused, at each step | 7 | 1 aborted | 189-717 ms |
| Green's leader killed, at each step | 7 | 2 aborted | 188-851 ms |
| Green's leader paused, at each step | 7 | Completed | 299-595 ms |
| Green killed, or the clusters partitioned, after green's report | 3 | Completed after the repair; explicit answers until then | The outage |

That run was short of cores: each step of the slow case took 100 to 300 ms, and none waited for a timer. The seven cases that
kill blue's leader, two of which that run did not reach, also ran with three exchanges at once. Their gaps were 107 to 251 ms.

## The matrix again with eight exchanges on one machine
On c73c2a5, with `--timing` and first-tier JVM options, the run **failed**. Its 45 completed handoffs lost nothing, and the
longest gap with a majority up was 503 ms; blue's leader killed at the report took 382 ms. Four exchanges ended because the
machine was too slow to start a fault at its step. Three timed out on an unhealthy archive. The virtual machine appears to
have been suspended for 54 s: the wall clock ran that much longer than the monotonic one, and the one archive that I looked at
reported that lag, because log time ignored the step for ten minutes. A step is now confirmed after its own size, from 30 s to
ten minutes. That shortens the time in which log time is behind, and does not remove it. The matrix was not repeated.
