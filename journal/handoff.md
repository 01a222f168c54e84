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

## Aiming without a race

On 32 idle cores, 5c9cd1b with the production JVM options and eight exchanges **failed** in 12 of 16 groups. The run used 30 cores
throughout. One exchange takes 5.6 cores while green starts, 2 of them for the compilers, so "about 4 cores" was wrong. In two
groups blue aborted an undisturbed handoff, and nine waited 120 s for a step that never came, presumably after the same abort.
In one, the divergent build had not diverged in time. No promise was broken; the longest gap was 964 ms. The manual now says four
exchanges, and an abort before the step fails at once with its reason.

| Way to aim | Verdict |
| --- | --- |
| Follow the servers' logs, with slow syncs | Was used. A late fault silently hits the next step, or the audit gives up |
| Hold the step's message in the relay | Not built: the relay sees only TLS records |
| Block the log write that ends the step, in the `LD_PRELOAD` library | Chosen. Each step ends with one known entry on one cluster, and the servers need no hook |

The 25 ms syncs, the torn write and the 75 ms at green's report are kept, so the gap limit is as hard to meet as before. Two
cancellation cases that allowed either outcome now require an abort. Runs on the shared machine, two exchanges at once:

| Cases | Load average | Result |
| --- | --- | --- |
| `kill_green`, production JVM options | 50-114 | **Failed** in 3 of 4 groups: green's lag did not stay under 250 ms, and blue aborted |
| `cancel`, first-tier JVM options | About 50 | Passed |
| All, first-tier JVM options | 20-75 | **Failed** in 2 of 16 groups for the same reason. 59 attempts lost nothing; the longest gap with a majority was 528 ms |

## A cluster that has diverged

Only the administrator's commands remembered a divergence. A simulator test made two or three of green's operators diverge once
and heal, and green took over. So would a build that is wrong once in a million fills, if that fill came after the announcement.

| Option | Verdict |
| --- | --- |
| Report it to blue, which counts | Needs a new field, and a released blue would ignore it |
| Count only a divergence that repeats from the same snapshot | The first remedy may load a later snapshot, so it need not repeat |
| A diverged leader is never ready, and a diverged follower sends no hash while `SEAL` is the last entry | Chosen. The existing quorum does the counting. If only followers diverged, blue pauses until its timeout |

A restart clears it, which is how a repaired build or machine gets a second attempt.

## What the gap consists of

Temporary trace points, at 50,000 requests a second and 10,000 sessions, with files in memory and a load average of 35 to 45.
One run each, in ms after blue's leader appends `SEAL`. Waits for a core are about half of each figure.

| Event | Before | With the first three changes below | With all |
| --- | --- | --- | --- |
| Green appends `SEAL` | 3.3 | 4.0 | 2.9 |
| Blue appends `COMMIT` | 5.5 | 8.0 | 6.4 |
| Green appends `COMMIT` | 7.4 | 10.3 | 12.0 |
| Green accepts inputs | 9.5 | 12.2 | 13.8 |
| The backlog arrives | 11.5 | 14.7 | 15.8 |
| A gateway has the first result | 25.0 | 27.8 | 21.4 |

I had expected class loading and deoptimization. The JVMs' logs had four classes and two deoptimizations in those 40 ms, none on
the path of an order. Thread CPU times and stack samples found this instead:

| Work inside the gap | Cost | Change |
| --- | --- | --- |
| All six operators start the snapshot of the last epoch | Six busy threads and six new files | It starts 100 ms later |
| A shard whose standby feed source became the leader moved to a follower at once | Two TLS handshakes on the shard's thread, with no events meanwhile | It stays for 1 s |
| The new leader interprets the input validation | 945-1,571 µs for 1,000 inputs in a fresh JVM | Compiled by C1 at the start: 97-101 µs |
| It interprets the routing of results | Duty cycles of 1.7 and 2.3 ms of CPU | The same: 0.7 ms |
| Each shard opens a control link to the new leader | One TLS handshake at each end; found by reading | It opens 100 ms later |

Left in the gap: five syncs in sequence, the first batch's copy-on-write (2 ms here), and each shard's move of its feed
subscriptions (2 ms).

## On 32 idle cores

The matrix **passed** on 065a2db with four exchanges, `--timing` and the production JVM options, at its first run there: 62
attempts and 1,098,284 acknowledgments in 438 s, on 27 busy cores. The longest gap with a majority was 349 ms.

| `upgrade.toml`, one run each | Gap before, at and after the handoff | Latency around it: p99, maximum | Catch-up |
| --- | --- | --- | --- |
| 5c9cd1b, the whole file | 25.1, 14.6, 3.9 ms | 6.8, 34 ms | 988,000/s |
| 065a2db with trace points, the full state and rate, 30 s epochs and 130 s | **96.2**, 12.1 ms, not run | 5.5, 25 ms | 961,000/s |

Neither had a violation or a refusal. One run each, on different schedules, does not establish the gain, and the changes were not
timed separately. The 96 ms came in second 89, just before an ordinary epoch end, with green standing by. It was outside the
traced window, and its cause is unknown. The earlier 53 ms after a handoff did not recur, and is also unexplained.

In the second run, in ms after blue appended `SEAL`: green appended it at 3.8, blue appended `COMMIT` at 6.3, green appended that at
8.0 and accepted inputs at 9.6, the backlog arrived at 11.3, and a gateway had its first result at 15.6. Blue's last results leave
at about 3.5, hence 12.1. The largest single part is the first batches' 3.8 ms in green's engines, just after the freeze. Skipping
green's snapshot of that epoch, which it does not sign, might remove most of that. It was not tried.

## The matrix before the breakpoints

These are the longest acknowledgment gaps of one run at 1,000 requests a second, with each exchange on its own machine of 4 or
6 cores, and syncs of up to 25 ms. They include the waits for a core. Nothing was lost. The cancellations ran on a shared machine.

| Fault | Handoffs | Outcome | Gap |
| --- | --- | --- | --- |
| None: three upgrades in a row, and each second attempt | 16 | Completed | 61-646 ms |
| Green absent, slow, divergent or cut off from the gateways | 4 | Aborted | 173-269 ms |
| Green killed, or the clusters partitioned, before green's report | 3 | Aborted | 50-385 ms |
| The registry down across the boundary | 1 | Completed | 503 ms |
| A cancellation at four steps | 4 | Aborted until the report | 111-307 ms |
| Blue's leader killed, at each step | 7 | 2 aborted | 143-293 ms |
| Blue's leader paused, at each step | 7 | 2 aborted | 150-663 ms |
| Green's leader killed, at each step | 7 | Completed | 69-401 ms |
| Green's leader paused, at each step | 7 | Completed | 169-491 ms |
| Green killed, or the clusters partitioned, after green's report | 3 | Completed after the repair; explicit answers until then | The outage |

## The matrix on 3c60a04

With four exchanges and `--timing` on the otherwise idle development machine, all 63 attempts passed at the first try: 48 completed and
15 aborted. The longest gap under the limit of 1 s was 578 ms, when blue's leader was killed at green's report. Killing or cutting off
all of green after its report stopped trading until the repair, for 2.4 to 10 s.

With eight exchanges on the same machine it **failed** in 6 of 16 groups. In five, blue aborted before the step, because green lagged or
reported late. In one, the divergent build reported no divergence in time. No promise was broken, and the longest bounded gap was 668 ms.
Going from eight exchanges to four had halved the load of a failing fault test, so the manual gives eight again. What is left to fix is
the CPU time that a new cluster needs while it starts.

## The matrix on 726ffe22

The steps are `ANNOUNCE`, the epoch boundary, `SEAL` on blue, `SEAL` on green, green's report, `COMMIT` on blue and
`COMMIT` on green. The audit blocks the log write that would end a step until the fault has begun. Syncs take 25 ms around `SEAL`.

These are the longest acknowledgment gaps of one run of the matrix on 32 idle cores, with `TMPDIR=/dev/shm` and 1,000 requests
a second for each exchange. They include those slow syncs. Nothing was lost, and no withdrawal was paid twice. The old
cluster, restarted with its disks and keys, served no login, order or read, and the registry refused its checkpoints.

| Fault | Handoffs | Outcome | Gap |
| --- | --- | --- | --- |
| None: three upgrades in a row, from 3 operators to 5 and back, and each second attempt | 19 | Completed | 30-99 ms |
| Green absent, slow, divergent or cut off from the gateways | 4 | Aborted | 30-112 ms |
| Green killed, or the clusters partitioned, before green's report | 3 | Aborted | 27-345 ms |
| The registry down across the boundary | 1 | Completed | 61 ms |
| A cancellation at four steps | 4 | Aborted until the report | 62-139 ms |
| Blue's leader killed, at each step | 7 | 2 aborted | 113-317 ms |
| Blue's leader paused, at each step | 7 | 2 aborted | 93-293 ms |
| Green's leader killed, at each step | 7 | Completed | 73-349 ms |
| Green's leader paused, at each step | 7 | Completed | 34-267 ms |
| Green killed, or the clusters partitioned, after green's report | 3 | Completed after the repair; explicit answers until then | The outage |
