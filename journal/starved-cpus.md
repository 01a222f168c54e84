# Starved CPUs

## Problem

`GatewayLifecycleTest` failed once in CI, at a load average over 80 on 32 cores: "the outcome of sequence=3 is unknown".
A 200-fault audit at a load average of 386 elected leaders without end. The suite had never run on 2 cores.

## The failed test

The first guess was a request lost between a draining gateway and the next. Reading the drain and resend path found none:
every path to that notice needs a request that is 800 ms old. The exception has no stack trace, so it is not known which
of the test's sessions had it; the administrator's and the trader's both reach number 3.

| Old build | Result |
| --- | --- |
| Alone on 2 CPUs | 2 of 2 passed |
| On 2 of 3 CPUs that had a load average of 70 to 120 | 8 of 8 failed with the same exception, at the first request of the set-up, with no gateway stopped |

So the drain is not needed for it. `OutcomeUnknown` is an interim notice, and the blocking client threw it, which made every
blocking call an assertion of a latency under 800 ms on cold JVMs. Three callers had each written a wait for the final
outcome, and the others, the command line among them, had none.

| Option | Verdict |
| --- | --- |
| A longer hold timeout in tests | Rejected: it hides the problem from users, and the fault tests would not run the defaults |
| The blocking call waits for the final outcome, and repeats a refused read | Chosen. Futures and callbacks still report within 1 s |
| It also resubmits refused commands, always | Rejected on paper: under overload a cancellation is admitted first, and a refused order would then overtake it. It is a switch, which the command line sets |

The time limits that the test had asserted by accident are now asserted in the simulator: `RollingRestartTest` allows no
refusal, no unknown outcome and a gap of 25 ms.

## Election timeout

| Option | Verdict |
| --- | --- |
| Double after each false suspicion | Rejected on paper: one pause of a leader would lengthen the next failover |
| Double after elections in quick succession | Rejected on paper: the timeout decays while the starvation lasts, so the elections return |
| Follow the silences themselves, with hysteresis | Chosen. It also grows before the first election |

Nodes need not agree: a pre-vote needs a majority whose own timeouts have run out. A thread's own stalls already counted for at
most T/4, which is why the timeout settles at 200 to 400 ms even where the waits are longer.

In the simulator every operator thread waits, after one duty cycle in eight, for an exponential time. The table covers 60 s,
after 15 s of the same, for one seed.

| Operators | Mean wait | New terms: fixed, adaptive | Longest gap: fixed, adaptive |
| --- | --- | --- | --- |
| 3 | 50 ms | 7, 0 | 2.3 s, 0.6 s |
| 3 | 100 ms | 12, 0 | 3.3 s, 1.0 s |
| 3 | 200 ms | 7, 0 | 6.2 s, 1.9 s |
| 5 | 50 ms | 7, 0 | 1.7 s, 0.7 s |
| 5 | 100 ms | 15, 0 | 4.9 s, 1.3 s |
| 5 | 200 ms | 11, 1 | 11.1 s, 4.4 s |

The cost: a frozen leader is replaced more slowly until 5 s for each doubling after the starvation. A gateway still refuses with
`NO_MAJORITY` if the leader's thread gets no CPU for 800 ms. It cannot tell that from a lost majority, and P10 allows it 1 s.

On real processes, eight audit clusters with the 100 ms timeout shared 16 cores at a load average of 280 to 380. In the 225 s
allowed, no `upgrade` command failed, and each cluster reached a handoff and had 4 to 8 leaders in all; eight handoffs were aborted and one
completed. Beside them a cluster on 10 cores of its own, with CPU placement on, passed 12 faults and had a gap of 113 ms when
an operator was isolated.

## Where the suite's CPU time went

`GatewayLifecycleTest` on 2 CPUs, one run each, side by side:

| Servers' JVM options | Wall time | CPU time |
| --- | --- | --- |
| Production | 124 s | 242 s |
| First-tier compiler only | 86 s | 163 s |
| That and the serial collector | 63 s | 120 s |

The process tests now use the last, from the pom, so the benchmark's and the runbooks' servers get them too. The runbooks'
servers had each touched 1 GB of heap at start. One restart in `ClusterFaultTest` and the acceptance tests keep the
production options.

An idle operator took 0.6 cores, because seven threads woke every millisecond, so an idle cluster filled 2 cores. Blocking for
an eighth of the idle time, up to 10 ms, leaves 0.3, nearly half of it the consensus thread.

A server's start still takes 5 to 7 s of CPU time, over half of it class loading. A class archive was not tried: the tests' class
path begins with directories, and their servers never exit cleanly.

## Other causes

| Cause | Found by | Fix |
| --- | --- | --- |
| The web load pipelined over 256 calls after a stall, and left unknown outcomes open | `BenchTest` on 2 CPUs, 2 of 2 runs | A bound, and repeats under the client order id |
| `cluster status` and `upgrade` gave a cold JVM 1 s for a status, and the registry client 2 s for a TLS handshake | Reading | 10 s for a single read; a connect is repeated |
| The search for free ports bound ports of another deployment before it saw that one's reservation | Reading | It reserves first |
| Two tests closed an ephemeral port and bound it again later | Reading | The port stays bound without listening |
| The audit's login guards took `UNAVAILABLE` for a wrong answer | Reading | They repeat such a login |

## What still fails

| Condition | Result |
| --- | --- |
| `BenchTest`'s smoke run on a share of 3 CPUs at a load average of 150 | 2 of 2 failed: the web load's 30 s to drain passed in one, and a worker exited for a reason that was not kept in the other. On 2 CPUs, 4 of 4 passed |
| Two audit clusters on a share of 3 CPUs at a load average of 130 | Both failed: restarted operators needed over 120 s in one, and logins over 7 s in the other. The audit's servers share one scheduler group, so together they got the share of one process. On 2 CPUs one cluster passed, with upgrades |

## Simulator seeds with the new fault

| Seeds from | Run | Failed |
| --- | --- | --- |
| 700000 | 900 | 0 |
| 710000 | 3,919 | 0 |
| 720000, at 76b5b8d | 2,901 | 1 |
| 730000, at 382b2d0 | 1,316 | 0 |

In seed 722157 a lagging operator waited forever for a certificate that needed its own signature, and trading stopped. With
382b2d0, which bounds that wait, the same faults pass.

## The whole suite on two cores

`bin/test` at babaf1c took 51 minutes on two cores of a machine whose other cores were overloaded. Three tests failed. Two of them did not
depend on the cores, and are fixed. The third was the upgrade from five operators to three in the process `UpgradeTest`: blue aborted three
handoffs, because green was not ready or lagged by over 250 ms. That class passed unchanged on two cores at d7aeb47, in 442 s. Nothing
was changed for it, so it has little slack there.
