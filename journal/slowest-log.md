# The slowest log

**Problem.** Since [the release rule](release-rule.md), a result waits for the slowest of all logs. The reference p99 was 2.0 to 4.1 ms,
against a requirement of 0.9 of Aeron's.

A temporary build wrote the time of each append, sync, verification and release to shared memory, with an eighth of the messages at the gateway and
the client. A script changed the setting under test every 0.28 s, in random order. All cluster runs had 200,000 messages/s on an otherwise idle machine with 32 CPUs.
On each fresh machine the first minutes had 0.7 to 2.5 CPUs of steal ("busy host"), and later ones almost none ("quiet host"). Compare figures only within a table.

## Where the time goes

Means in µs over the messages near a percentile, on a quiet host, with an archive and 4 million orders.

| Stage | Before, p50 | Before, p99 | After, p50 | After, p99 |
| --- | --- | --- | --- | --- |
| Client to gateway | 25 | 167 | 24 | 52 |
| Gateway to append | 64 | 243 | 61 | 113 |
| Append to a majority's hash | 153 | 392 | 137 | 467 |
| Append to two disks | 401 | 1,121 | 450 | 997 |
| Append to three disks | 520 | 2,279 | 546 | 1,231 |
| Append to verified | 567 | 1,591 | 589 | 1,439 |
| Verified to released | 53 | 900 | 45 | 83 |
| Gateway to client | 42 | 232 | 34 | 75 |

## Causes, and what each change gained

**The fallback made a slow sync worse.** After 1 ms without the last disk, every gateway synced, on the disk that was already slow. An earlier
comparison between runs had lost this effect in the steal. On a busy host, with times in ms:

| Wait for the last operator | Gateway syncs a second | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 1 ms | 704 | 1.11 | 8.1 | 16.3 |
| 5 ms | 87 | 1.11 | 5.4 | 10.0 |
| None, which is unsafe | 78 | 0.90 | 7.6 | 15.9 |

The leader now waits 4 ms for one entry, and not at all while the mean lag exceeds 1 ms, so a distant operator still delays nothing.

**One writer of three was starved.** The kernel divides a session's share among its runnable threads, so the polling threads leave little for a
writer. Near the p99 the third disk came 1.0 ms after the second on a quiet host, and 0.3 ms with `SCHED_FIFO`. An [earlier test](cpu-placement.md)
of that policy had found no difference, when results waited for two disks only. A gateway's sync thread was starved in the same way: with an archive its p99 of
26 ms closed the release window. With `SCHED_FIFO` it was 1.8 ms, in another run.

**Real-time priority lengthens the median sync.** The kernel sends one flush at a time, from a worker on the CPU that takes the interrupt. Three
logs take turns, with 0.9 to 1.0 flushes a sync, so a sync lasts three flushes. A real-time writer on that CPU runs ahead of the worker. I expected writers on other CPUs to
avoid that, as they did in a C program (111 against 159 µs). In the cluster their syncs were no shorter. Times are in µs; the busy host's run had three gateways instead of four.

| Writers | Sync p50 / p99, quiet | Order p50 / p99, quiet | Order p50 / p99, busy |
| --- | --- | --- | --- |
| Normal priority, as before | 241 / 783 | 831 / 2,525 | 1,037 / 4,258 |
| Nice value of -20 | 236 / 658 | 772 / 2,135 | 1,012 / 3,892 |
| **`SCHED_FIFO`** | 299 / 551 | 810 / 1,801 | 1,002 / 3,613 |
| The same, each on its engine's CPU | 303 / 509 | 820 / 1,642 | 986 / 3,900 |
| The same, each on its consensus thread's CPU | 301 / 516 | 979 / 1,804 | 1,223 / 4,434 |

The engine's CPU gave no consistent gain, and the engine limits the highest rate, so the writers stay on the interrupt's CPU.

**The archive** wrote and discarded in bursts: single discards stopped the disk for 12 ms. RocksDB's self-tuning rate limiter and its paced deletion
now spread both. With that, the longer wait and `SCHED_FIFO` together, the p99 with an archive went from 2.8 to 2.1 and 1.7 ms, and the p99.9 from 12.2 to 5.6 and 4.2 ms, on
three quiet hosts. The pacing was not timed alone. No CPU claim was lost to the archive, so its priority was not lowered.

## What gained nothing

Three writers in C, on the interrupt's CPU unless stated. Times are in µs, from a random instant until all three logs cover it.

| Writers | Sync, p50 | All, p50 | All, p99 |
| --- | --- | --- | --- |
| `O_DIRECT` and `O_DSYNC` | 168 | 327 | 665 |
| No flush, which is not durable | 75 | 145 | 243 |
| Without the inode write that ext4 adds each tick when it has no journal | 180 | 344 | 761 |
| Linux AIO for the write, each on a CPU of its own | 209 | 410 | 752 |
| Started together | 157 | 284 | 507 |
| Started together, with one flush for all | 129 | 229 | 401 |
| Another machine: one, two and three syncs in flight each | 180, 266, 292 | 366, 496, 504 | 783, 1,067, 1,201 |

One flush for all would need the operators of one machine to trust each other's syncs, and would help no real deployment. Segments filled with zeros
or with random bytes made no difference. Nor, in the cluster, did a time slice of 100 µs for the writers, an idle-priority thread against halts, staggered syncs of the gateways,
at least 60 µs between appends, two entries in flight, or polling without `sched_yield`. Most of those were tried only on a busy host, which hides a small gain.

**Much of the rest is outside the guest.** With 24 other CPUs spinning, the same C program had a p99 of 1.5 to 3.6 ms instead of 0.65 to 0.72. In the cluster,
messages with no other I/O near them had a p99 of 1.97 ms, against 2.10 for all.

## Five operators

Followers executed at the leader's commit notice, a second round trip. They now send each other receipts, at intervals of an eighth of the commit delay, from 150 µs to 1 ms.
A receipt is an `AppendReply`, which earlier releases ignore on a follower, so no schema changed. With round trips of 10, 30 and 36 ms and syncs of 0.3 ms, the simulated median
in the leader's site is 11.5 ms, as with three operators. It was 21.4 ms. No gateway sync has to overlap for that, because the leader never waits for the distant site.

## Tests that the new timing exposed

| Test | Cause | Change |
| --- | --- | --- |
| `RandomizedRaftTest`, seed 119 | A log reset pruned beyond the durable index, which the real log ignores | It prunes to the durable index |
| `StarvationTest`, 1 of 30 seeds | The leader froze just as the election timeout fell from 400 to 100 ms, and the deadline kept the old value | The deadline falls too |
| `CancelOnDisconnectTest.slowLogDoesNotDelayTheCancel`, 13 of 30 seeds, and 9 with the old wait | Two random syncs could exceed the 700 ms after which the log counts as stalled | Each sync takes 300 ms, the former mean |

The last two pass on all 30 seeds now.

## Result

One run each, in this order, on one quiet host, with the temporary build. Times are in ms. **The requirement is missed:** the p99 is 1.3 times Aeron's.

| Run | Steal, s | p50 | p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- | --- |
| Five operators, 4 million orders, 30 s | 0.6 | 1.04 | 2.43 | 31 | 62 |
| With an archive, 4 million orders, 35 s | 0.3 | 0.76 | 1.74 | 4.2 | 8.9 |
| `reference.toml` with a fresh seed, untraced | 1.9 | 0.81 | 1.76 | 16.6 | 74 |
| Aeron with bursts, two runs | | 0.82, 0.82 | 1.30, 1.40 | 4.9, 2.2 | 12, 10 |

Ten of the reference run's 120 seconds had a maximum of 19 to 74 ms. Their cause is unknown; no safepoint of an operator or a gateway exceeded 6.5 ms.
They were at run seconds 30 to 52 and 99 to 116, and the checkpoints start at 60 and 120.

Two more runs, on a busy host, traced long duty cycles, safepoints and the disk's progress. Neither had such a series of stalls, so they do not show whether `SCHED_FIFO` contributes.

| Writers | Steal, s | p50 | p99 | p99.9 | Maximum | In the second of the maximum |
| --- | --- | --- | --- | --- | --- | --- |
| Normal priority | 33 | 0.99 | 4.86 | 8.0 | 35 | One operator collected garbage, and its feed thread had a duty cycle of 32 ms, with all four samples in `clear_page_erms` |
| `SCHED_FIFO` | 54 | 1.02 | 4.05 | 6.1 | 24 | A gateway's sync took 52 ms, and the operators' snapshot and registry threads had duty cycles of up to 105 ms |

## Comparison with 47be20bf

`reference.toml`, unchanged and untraced, in this order on one machine. Steal covers the whole command, and times are in ms. No run refused a message or violated a promise.

| Commit | Steal, s | p50 | p99 | p99.9 | Maximum | Maximum in the warm-up | Seconds above 10 ms | Full feed, p99 | Checkpoint registered, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 47be20bf | 254 | 0.89 | 5.95 | 13.6 | 37 | 73 | 19 | 16.9 | Within 30 |
| 3fa79aae | 1 | 0.81 | 1.50 | 2.8 | 39 | 45 | 1 | 6.9 | 34 |
| 47be20bf | 1 | 0.76 | 1.97 | 4.6 | 30 | 37 | 6 | 4.9 | Within 30 |
| 3fa79aae | 0 | 0.72 | 1.34 | 3.0 | 35 | 125 | 7 | 7.0 | 42 |
| 47be20bf | 0 | 0.70 | 1.82 | 2.9 | 9 | 95 | 0 | 4.1 | Within 30 |
| 3fa79aae | 0 | 0.68 | 2.10 | 99 | 189 | 60 | 48 | 12.6 | 37 |

The median p99 fell from 1.97 to 1.50 ms, which is 1.1 times Aeron's. The ranges overlap, and only 47be20bf had a run on a busy host.
**The full feed and the registration of checkpoints became slower,** and now miss their bounds on a quiet host.

Both builds have stalls of 20 to 40 ms without steal, but only the newer code has had long series of them, in two of its four runs on a quiet host.
In the last run the p99 was 1.54 ms during checkpoints and 9.6 ms outside them. Whether the code or the host's disk causes the series is unknown.

## A second search, which also missed the requirement

The same kind of temporary build traced 02c7b2fe and its successors, with random settings every 0.27 s. The hosts were busier than before, with 0.1 to 2.4 CPUs of steal.
"Typical p99" is the median p99 of those periods. Times are in µs. "Tail" is the slowest 2% of the messages in the quieter half of the periods.

| Stage, with 4 million orders and 0.25 CPUs of steal | p50 | Tail |
| --- | --- | --- |
| Client to gateway | 23 | 78 |
| Gateway to append | 76 | 100 |
| Append to the first, second and third disk | 389, 492, 595 | 591, 731, 887 |
| Third disk to verified | 62 | 89 |
| Verified to gateway | 54 | 95 |
| Gateway to client | 33 | 105 |
| Total | 845 | 1,354 |

Half of those periods had engines that blocked instead of polling, or order ports too. Bursts hold 12% of the messages and half of the tail.

**The roofline.** A trace of the block layer shows one write and one flush in each 110 µs. A log's write ends in the same interrupt as another log's flush, at which the kernel has already
started the next flush. So each log writes in one such slot, waits through the second, and flushes in the third. A random instant is on all three disks 1.75 to 2 such cycles later.
Three writers in C, with no exchange at all, had a p50 of 433 and a p99 of 648 µs. The six hops add 250 µs at the median and 470 in the tail. That makes 0.9 to 1.1 ms with a
perfect log writer, against 1.38 measured. The target of 0.65 ms is below what this disk allows three logs.

| Three writers in C | Sync p50 | All disks, p50 / p90 / p99 | The same beside 15 more polling CPUs, under steal |
| --- | --- | --- | --- |
| `SCHED_FIFO` on the interrupt's CPU, as in the product | 239 | 433 / 558 / 648 | 569 / 1,534 / 3,125 |
| Normal priority | 200 | 364 / 530 / 766 | 584 / 1,598 / 3,625 |
| Nice value of -20, and an idle-priority thread against halts | 224 | 405 / 553 / 733 | 576 / 1,785 / 7,141 |
| That thread in a session of its own | 215 | 409 / 591 / 826 | 721 / 6,298 / 23,204 |
| A sleep after each sync, so that the kernel's worker runs first | 250 | 460 / 583 / 696 | 614 / 1,737 / 3,521 |
| Each on a CPU of its own | 258 | 485 / 607 / 775 | 635 / 2,846 / 5,072 |
| One thread that writes and one that flushes, for each log | 320 | 497 / 683 / 1,545 | 1,226 / 14,510 / 28,967 |
| Without the inode write, by syncing another file, which no standard makes durable | 231 | 426 / 513 / 583 | 525 / 1,194 / 3,356 |
| Started together at a barrier in shared memory | 176 | 323 / 448 / 555 | 480 / 1,311 / 2,739 |

Only the barrier gains, and operators on separate hosts have none. These were tried in the cluster:

| Change | Order p50 | p99 | Verdict |
| --- | --- | --- | --- |
| The leader appends only once all disks have the last entry, as a barrier over the network | 887 to 966 | 4,125 to 4,853, under steal | The two hops cost what the merged flushes save. Waiting for one or two disks was no better |
| Writers at a nice value of -20, and an idle-priority thread against halts | 845 to 838 | Typical 1,378 to 1,629 | A sync takes 229 µs instead of 287, but the third disk's tail grows |
| A writer sleeps until its consensus thread wakes it | 845 to 938 | Typical 1,378 to 1,645 | Worse |
| Engines block; order ports too | 835 to 883; 956 | Typical 1,541 to 1,513; 1,629 | A sync fell only from 280 to 276 and 266 µs |
| No empty request for the commit index while entries are unacknowledged | 878 to 871 | Typical 1,526 to 1,569 | Nothing |
| Snapshot writes of 32 KiB instead of 128 | 1,112 to 1,175 | 13,029 to 12,524, under heavy steal | Nothing |

Releasing at a majority would save about 150 µs, and more if the third log could then sync less often. It was not built: one rolled-back disk could then lose an order
when the gateways lose power and another operator is missing.

Staggering the gateways' syncs over their 50 ms was built (001241b5) and removed: the typical p99 was 1,234 µs with it and 1,212 without, on a quiet host.

### The series of stalls

Two quiet runs repeated them, with maxima of 213 and 289 ms. In each of the eight longest stalls a gateway's sync took 55 to 277 ms, which closed its release window, and in six the snapshot threads
waited as well. The three logs synced in their usual 0.3 ms meanwhile, so the disk had not stopped.

**`SCHED_FIFO` also gives a thread's I/O the real-time class.** The `mq-deadline` scheduler dispatches no request of a lower class while one of that class is pending, and three busy logs
nearly always have one. A gateway's sync is real-time too, but presumably waits for a block, such as its inode's, that a normal thread is writing. Steal makes gaps in the logs' writes, which would explain why only
quiet hosts showed the series. In C, one normal thread wrote a block each millisecond beside three such writers on the interrupt's CPU, in four alternating pairs of 1 s:

| I/O class of the writers | Writes of the normal thread | Their p50, ms | Their maximum, ms |
| --- | --- | --- | --- |
| Real-time, by default | 52, 27, 18, 16 | 1.2, 3.1, 4.9, 9.2 | 215, 265, 250, 588 |
| **Best-effort, by `ioprio_set`** | 839, 830, 800, 781 | 0.08, 0.08, 0.10, 0.09 | 8, 7, 6, 15 |

With writers that were not pinned, the classes did not differ. The sync threads now keep the best-effort class. Wrong guesses on the way were the host's write-back, throttling of real-time threads, deoptimization, and moves of
sessions. The disk as a whole also stops at times, for 30 to 47 ms in three cases on a busy host.

## Comparison with 02c7b2fe

`reference.toml`, alternated on one contended host, in the order of the rows. Times are in milliseconds. Nothing was refused, and no check failed or was skipped.

| Build | Steal, s | p50 | p99 | p99.9 | Maximum | Worst 1 s p99 | Feed p99 | Registration, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 02c7b2fe | 391 | 1.05 | 4.64 | 7.9 | 51 | 10.9 | 14.0 | 28.6 |
| 37d689d9 | 92 | 0.96 | 4.22 | 8.1 | 26 | 13.6 | 14.7 | 16.4 |
| 02c7b2fe | 41 | 0.90 | 3.70 | 5.9 | 21 | 10.6 | 11.0 | 33.4 |
| 37d689d9 | 34 | 0.84 | 2.34 | 3.8 | 8.2 | 4.2 | 6.0 | 16.5 |
| 02c7b2fe | 66 | 0.92 | 4.00 | 6.1 | 24 | 6.9 | 12.5 | 30.8 |
| 37d689d9 | 23 | 0.89 | 3.01 | 4.5 | 16 | 5.1 | 7.0 | 16.2 |

The new build had less steal in every pair, so its lower p99 is not shown to be a gain. On a quiet host the earlier code had 1.34 to 2.10 ms. Neither build had a
series of stalls here, so these runs do not test that fix. Registration takes half as long.

`growth.toml` with only a warm-up of 25 s and 40 s at 1,000,000/s, and epochs of 40 s, likewise alternated:

| Build | Steal, s | p99 | Maximum | Refused, % | Feed p99 |
| --- | --- | --- | --- | --- | --- |
| 02c7b2fe | 70, 16, 25 | 95, 42, 22 | 524, 102, 59 | 1.1, 0.39, 0 | 307, 134, 31 |
| 37d689d9 | 91, 22, 3 | 101, 92, 29 | 305, 332, 78 | 0.67, 0.05, 0.08 | 401, 108, 23 |

The new build's p99 is higher in every pair, in the third with less steal, so this may be a regression. Two changes could explain it, and neither was run alone:
the engine takes longer for each message, and a brief backlog now waits where it was refused.
