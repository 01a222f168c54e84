# Parallel windows

They are [deleted](#deletion). The last commit that has them is 2dc7f208.

## Problem

Cross margin ties all markets together, so one thread executed them all. That limits replay, restart and catch-up. The goal was
4 million commands a second on 8 threads for a cluster's log with hashing, 3 million with client order ids, a worst case no slower
than one thread, and 0.85 of b9a7f895's time on one thread.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| The order logic | A second copy for windows | Rejected: every rule would be written twice |
| | The same classes on a view of the state for each worker | Chosen. A window adds only planning, waits and delta records |
| An account near its margin limit | End the window | Rejected: one such account would serialize everybody |
| | Its commands wait for the commands that can change it | Chosen. 2.7% of a cluster's commands were ordered |
| Order ids, which depended on earlier rejections | Provisional ids, patched afterwards | Rejected: a later command of the window can name the order |
| | A rejected order and each level of a mass quote take an id | Chosen, as rules version 5. Ids have gaps, and the result names the id |
| Scan and id indexes | On one thread | 38 and 83 ns a command, which limited the total to about 3 million a second |
| | Divided by bytes and by hash partition | Chosen. The scan takes 9 ns and its join 7 ns |
| A new kind of command or account | Admitted unless excluded | Rejected: a new rule could silently break determinism |
| | An allow-list | Chosen. Isolated margin and last-price stops were serial until their conditions were written |

## Measurements

The engine alone, without hashing: 4 million resting orders, batches of 20, single runs on the idle benchmark machine. Figures are
millions of commands a second.

| Mix | 1 thread | 8 threads | Note |
| --- | --- | --- | --- |
| `reference` | 2.45 | 3.27 cold, 4.29 compiled | With 128-byte object alignment: 3.91 on 4 threads, 2.87 and 3.58 on 8, 4.61 on 16 |
| `reference`, ZGC and the operator's compiler options | 2.01 | 2.88, 3.58 | |
| With client order ids | 1.51 | 2.24, 2.44 | Their index was still updated by one worker, in 91-108 ns to add and 143-179 ns to forget |
| `quoting` | 1.03 | 1.80 | 99.99% in windows |
| `margin-limit`, windows forced | 1.02 | 1.09 | |
| `hot-market`, windows forced | 1.24 | 0.81 | Half of the commands are ordered. This is why `SpeedGovernor` exists |

On 8 threads a command of `reference` takes 16 ns to scan, 31 to plan, 104 to execute and 61 to settle. The busiest market has 23% of
the commands, so execution cannot be more than 4.3 times as fast as on one thread.

In the log of an overloaded cluster, with about 130 commands in a batch, 89.7% of the commands ran in windows. The others shared a
batch with another input (8.6%) or another command (1.4%), were in a short list (0.2%), or met a session's exception (0.1%).

**The goals for a cluster's log are missed.** The table's gain has not been shown through the whole pipeline. These are single runs, and
no log with client order ids was timed:

| Run | 1 thread | Several threads | Note |
| --- | --- | --- | --- |
| `lucerna replay` of `restart.toml`, idle machine, millions a second | 1.23 | 1.38, 1.21 on 8 | An entry has 4.5 commands. 56% were serial for `stale_prices`, because the log spans two outages |
| `resume_s` of `restart.toml`, idle machine | 31, 21 | 21, 21 on 8 | |
| Lag of `catch-up.toml` in s, idle machine | 6.3 | 9.7 on 8 | Neither caught up with 1 million a second |
| `lucerna replay` for 5 s with a load average of 82, millions a second | 0.77 | 0.65 on 8 | The governor kept 80% serial |
| `hot-market` with the governor, for 5 s on 4 CPUs, millions a second | 0.93, 0.88, 0.93 | 0.74, 0.81, 0.87 on 4 | The median list takes the same time; the slowest took 150-505 ms instead of 37-40 |

So **the worst case is slower than one thread**, by 0.3 to 1.1 s in those runs. The next steps are windows during the grace period after an
outage, and a profile of the pipeline on a log with short entries.

**The goal for one thread is missed.** One alternating run on a loaded machine gave 1.08 of b9a7f895's time, against 1.05 before this
work, isolated margin and the new stops. Position arrays and direct order ids were not built.

## Live windows

The time to execute one list, in ms, with a load average of about 57 on 32 cores:

| List | 1 thread: p50, p99, maximum | 8 threads, windows forced |
| --- | --- | --- |
| 16 KiB | 0.22, 1.5, 13 | 2.0, 16, 139 |
| 128 KiB | 1.8, 7.1, 15 | 2.3, 51, 192 |

A window is as slow as its last worker, and a worker without a CPU waits for a time slice. Short runs in a cold JVM gave 0.43 and 0.98
million commands a second, against 1.37 and 1.48 on one thread. So `BacklogMeter` allows windows only after 8 MiB of long lists, and a
restart compiles them on a scratch engine. The first backlog of a process can still lose the governor's initial credit of 400 ms.

**By default a leader or follower uses one thread.** Its workers would get only the CPUs that polling threads leave, which the feeds and
the other servers of the host share. They also inherit the engine thread's single CPU until the next placement, up to 250 ms later.
One overloaded `growth.toml` run with live windows accepted 0.8 million commands a second, against 1.3-1.44 million in earlier runs, but it
also had heavy steal and a change of the elections.

## Tests

- `ParallelWindowTest` draws histories, window lengths, thread counts and assignments of markets. 180 more seeds passed once.
- With assertions on, each window ends by checking that every certified account would have passed the checks that it skipped. That is
  a check of the final state; the intermediate ones are covered only by the comparison of outputs.
- The test finds all 10 planted races. It missed a removed lock with 12 seeds on busy CPUs, and found it at seed 28 on idle ones.
- The determinism benchmark agreed on 1, 2, 3 and 8 threads for 2 million fills. The full billion was not run with windows.

## Independent test (model-labelled)

- **One crash, fixed.** A due stop is withheld while the latest time has passed its expiry, which is no pending work. If that time went back in a
  window, the stop fired in the last phase and the engine threw. Reading the code missed it. It showed when the tests of `testing/reference` ran once
  with a window forced for each batch, in `DeferredTriggerDifferentialTest`. No window now begins while an order may have expired.
- `GlobalLimitsTest` had two errors, because it set fields that are now a `Counter`. Its values and assertions are unchanged.
- No dense history had sub-accounts, risk controls, fee tiers, price gaps, clock offsets or the web API's cancels and amends. `WindowControls` adds them:
  30 seeds passed, and 40 with up to 140 markets, 6 threads and other lot sizes. Of the three kinds of histories, only these found a planted wrong kind of ticket.
- Clusters with 1, 2 and 4 threads ran 120 s of orders, quotes and stops with three kills and four pauses. None had a violation:

| Build | Messages a second | Most `parallel_commands` of an operator |
| --- | --- | --- |
| Unchanged, with the first compiler tier only | 80,000 and 120,000 | 0 |
| Unchanged | 150,000 | 41,266 |
| Windows forced for runs from 600 bytes, with assertions | 50,000 | 5.3 million |

- Replays on 1, 4 and 16 threads reproduced those runs' checkpoints, and a replay of `crash.toml` at 2% from b9a7f895 reproduced all four.
  On the busy machine the replay of the run at 150,000 did 1.44 million messages a second on one thread and 0.99 on four, with 87% serial for `speed`.
- The checks of P2 in the audit, the benchmark and the simulator are as strict as before: each id must belong to exactly one result. The archive needs only rising ids.

## Wrong guesses

- Small arrays of different workers shared cache lines, which cost 12.8% of the time in one method. `CachePadding` separates them.
- The first governor averaged its serial samples. Their first runs find the records in other CPUs' caches, which is probably why
  it kept 3 threads on 4 shared CPUs at 0.70-0.79 million a second against 1.17 on one thread.
- The first histories missed two planted races: they had no account that was only a maker in a window, and no tight protection limit.

## Deletion

A window was planned by account, executed by market and settled by account. An account whose equity covered the worst outcome of its
commands was certified, and several workers could change it. The commands of other accounts waited for their predecessors.

On recorded cluster logs the windows needed seven cores to equal a better single thread, were slower than one thread on fills, and cost
the serial path about 5%. One market that was not live stopped them all. Every new rule also had to be checked against their planner.
So they are deleted, with `engine_thread_count`, `lucerna replay --threads`, `lucerna benchmark threads` and the jcstress tests.
2dc7f208 has the code, and describes it in `docs/engine.md`. `BatchList` stays: a run of batches shares one prefetch and one output buffer.
