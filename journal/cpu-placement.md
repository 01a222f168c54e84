# Where threads run, and what an idle one does

**Problem.** Each thread hop on the order path costs a wake-up if the consumer blocks, but everything must also work on
two cores, and with two clusters on one machine.

## First design: spin by name

Loops named in a system property polled for 1 ms after their last work, unpinned, if the launcher counted enough cores.
These figures come from a 32-core machine with a load average of 40 to 80.

| TLS echo of 100 bytes on loopback, two runs | p50 (µs) | p99 (µs) |
| --- | --- | --- |
| The server blocks | 40, 50 | 748, 689 |
| The server spins | 20, 22 | 78, 75 |

With the reference mix on a small state, the acknowledgment p50 was 89 ms blocking, 48 ms with `onSpinWait` and 4.8 ms
with `Thread.yield`, one run each under different competing load. Yielding was kept.

## What steal is

I had treated steal as noise from other tenants. Most of it was ours. On a busy host, 26 threads that never blocked lost
1.5% of their time, while the reference run lost 15%. A virtual CPU that halts must wait for the host's scheduler each
time it wakes, and one sync wakes up to two of them twice: the one that takes the disk's interrupt, and the writer's.

Three writers of 4 KiB with `O_DIRECT | O_DSYNC` in C, three rounds; the time until two of three hold an entry, in µs:

| Writers | p50 | p99 |
| --- | --- | --- |
| Unpinned | 367, 382, 446 | 627, 1,062, 1,365 |
| All on the interrupt's CPU | 268, 279, 329 | 485, 763, 881 |
| The same, with a yielding thread there | 238, 239, 293 | 459, 496, 678 |
| Linux AIO, polled from three CPUs | 311, 329, 360 | 729, 741, 744 |
| The same, with a yielding thread on the interrupt's CPU | 300, 302, 304 | 527, 558, 660 |
| The same with two writers, as if the third log lagged | 245, 246, 265 | 451, 501, 5,827 |
| Started together at a barrier, one round | 631 | 3,175 |

So asynchronous I/O gains nothing over a blocking thread in the right place, and was not built. io_uring takes the same
path through the block layer. For sockets it would save only the entry into the kernel: an empty `epoll_wait` costs
0.2 µs, against 6 to 11 µs for a `send`.

## Options on a running cluster

One run with 40,300 sessions, 2 million orders and 200,000/s, on 28 CPUs. A script changed the setting every 4 s. The
figures are medians over the seconds, in ms; the host was busy.

| Setting | p50 | p99 | Steal (CPUs) |
| --- | --- | --- | --- |
| Spinning, unpinned | 1.92 | 14.3 | 0.68 |
| Pinned, writers on the interrupt's CPU | 1.15 | 6.1 | 0.54 |
| The same, with a yielding thread there | 0.80 | 5.4 | 0.46 |

Other comparisons of the same kind:

| Change | Result |
| --- | --- |
| A yielding thread on every CPU, nothing pinned | Steal 0.86 → 0.18 CPUs, p50 2.0 → 1.6 ms. The disk's tail was worse in two rounds of three |
| The same without yielding | p50 7.2 ms: a woken thread of another session does not preempt an idle-priority one |
| One yielding thread on the disk's CPU instead of one for each operator | Mean sync 186-218 µs against 229-354 |
| None there | 313-779 µs against 355-464, on a busy host |
| `SCHED_FIFO`, or a slice of 100 µs, for the writers | No difference |
| The final design turned off, on a quiet host (another run) | p50 1.73 and p99 7.9 ms, against 0.51 and 1.66 |

## Decision: claims at run time

A static plan in the launcher would collide with a second cluster, and would not reach systemd units. Instead a busy
thread claims a CPU by binding an abstract socket, which needs no privilege and no file, and dies with its process.

What went wrong on the way:

- **The shared CPUs starved.** At the first epoch end, consensus threads stalled for 78 to 317 ms, and one run had an
  election. Traces of context switches showed three causes that fed each other: page faults of the first snapshot filled
  the five shared CPUs; a deoptimized hot thread waited for the compile queue's lock, held by a preempted compiler; and a
  ZGC safepoint took 115 ms because the VM thread was preempted. The engine now faults that memory in ahead, operators
  compile cold branches, and `-XX:-ZProactive` and a better buffer pool make collections rare.
- **All servers in one session.** The kernel's autogroups give each session one share, so I put all servers into one to
  make their shared threads equal. Then 24 polling threads split that share, and a kernel thread that woke on a claimed
  CPU kept it for up to 103 ms each second. Each process has its own session again.
- **Kernel threads settle on claimed CPUs,** because they are the only tasks that the balancer may move there. A thread
  that waits over 1.5 ms in 250 ms now exchanges its CPU.
- **An idle-priority halt preventer** could delay a safepoint without bound. It has normal priority and yields.
- **A new cluster on the same machine starved.** A shortened upgrade workload on 29 CPUs, one run each:

  | Placement | Catch-up | Gap at the handoff |
  | --- | --- | --- |
  | Off, with 1.3 CPUs of steal | 22 s | 33 ms |
  | Claims are given back while the unclaimed CPUs are saturated | 78 s; the handoff was aborted | |
  | No thread polls during the catch-up; the standby never polls | 25 s | 291 ms |

  Three alternating pairs on 32 idle CPUs agreed: the second row's design had gaps of 99, 108 and 471 ms, against 31, 39
  and 52 before placement. Yet it kept the old cluster's p99 during the catch-up at 3.9-8.3 ms against 9.5-30, so a
  design that hands the old leader's CPUs to the new one ahead of the handoff could have both. It was not built.

  So no thread polls from the new cluster's start until 10 s after the handoff. On one machine that gives up the gain of
  placement for the length of an upgrade; on separate hosts the old cluster keeps it.
- **`availableProcessors()` follows the calling thread's affinity,** so a run that started beside another sized itself for
  five CPUs. The count is now read once, before any mask changes.

## More busy threads than CPUs

With the web load, the bench's default topology has 29 busy threads for the 26 CPUs that may be claimed. Per-thread
scheduler statistics showed how that became a binary p99 of 15 to 180 ms:

1. Cold web code made the compilers of four gateways use over 3 CPUs, and wait for 17 more, on the unclaimed CPUs.
2. Those were saturated, so the load threads gave their CPUs back, as designed.
3. Web threads had a server's rank and claimed first, so those CPUs could go to them, and nothing took them back. This
   step is inferred from the code and from an earlier run, in which the web threads used 3.2 CPUs.
4. CPUs were given back only below 0.2 CPUs of idle time. A pool at 90% is enough for snapshots, but not for a thread
   that a client waits for. The kernel also splits a session's share among its runnable threads, pollers included.

A process now publishes the highest priority among its busy threads without a CPU. Lower priorities give way, and while
there is any such thread the unclaimed CPUs keep idle time, at first √count / 2 CPUs. In the limit nothing polls. A disk writer with an
exclusive CPU gives it back too; in the runs below it did not yet, and three of them held three CPUs for 0.45 of work.

One run each on 14 CPUs with 19 busy threads: 2 gateways and 2 workers of 2 threads, 50,000 messages/s and 3,000 web calls/s.
Without placement that takes 10 CPUs. The binary p99, in ms:

| Placement | Steal (CPUs) | Ramp to the full rate; first 5 s at it | Warm, with web load | Warm, without |
| --- | --- | --- | --- | --- |
| Before | 0.0 | 178; 631 | 17 | 7.5 |
| With priorities and the idle reserve | 0.0 | 37; 42 | 15 | 13 |
| The same with 3 compiler threads instead of 15 | 0.5 | 72; 51 | 25 | 21 |
| Off (cut short; single seconds) | 0.2 | 12 to 53; 24 to 139 | 13 to 41 | 7 to 102 |

So the worst case is now that of no placement. The price is the last column: a nearly full pool did better while it was
warm and lightly loaded. Fewer compiler threads showed no gain, in a run with more steal, and were not adopted. Lowering
their priority was not tried, because a safepoint waits for a preempted compiler.

Two corrections followed, so the table is of the first version only:

- **A reserve that grows with the pool can trap it.** A reference run on 29 CPUs with steal held 16 to 19 claims instead of
  27. A thread that blocks uses most of a CPU on this machine, so a release frees little, while the reserve rose with each.
  The reserve is now 1 CPU, and a claim must leave 1.2 after counting the time that its thread already uses.
- **Only a thread of the order path raises the reserve.** On 26 CPUs a waiting web thread made load threads give their CPUs
  back. A web thread can therefore share a pool that has only 0.2 CPUs of idle time.

A slice of 100 µs (`sched_setattr`) for web threads without a CPU, switched on in every second phase of one run, gave a
web p99 of 35, 14 and 24 ms against 17, 21 and 23. It was not adopted.

Two other designs were not built. Web threads that share one polling CPU would depend on `sched_yield` across sessions.
Running the web API on a shard's thread would put over 100 µs a call on the order path.

## Five operators on one machine

With eight shards and eight load threads, five operators asked for 28 of 32 CPUs. The p99 on 4 million orders was 31 ms, with
a send lag of 22 ms. A local run now has one shard and one load thread fewer for each operator beyond three. The p99 was then
7.5 ms, with a send lag of 2.7 ms and a third of a CPU of steal (one run each). Five logs share the disk.

## An exchange takes two intervals

A thread that exchanged its CPU moved at once, but other processes take their threads off a claimed CPU only in their next interval. For up to 250 ms it could then yield to snapshots and compilers.
It now claims the new CPU in one interval and moves in the next. This was found by reading the code, in the search for [stalls at the start of a snapshot](slowest-log.md), and its gain was not measured.
