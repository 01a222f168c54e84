# Engine speed

## Problem

The first complete engine ran the exchange-core workload at 0.64-0.70 million commands/s, against a target of 4 million.
I had expected 2 million before any tuning. Even a rejected order cost 300 ns.

## Roofline

A C loop over huge pages on the same virtual machine, at about 2.8 GHz, in ns for each access:

| Working set | Dependent load | Independent load | Independent store |
| --- | --- | --- | --- |
| 512 KiB | 8 | 1.4 | 1.2 |
| 32 MiB | 173 | 12 | 3.3 |
| 2 GiB | 352 | 15 | 6.5 |

The shared L3 cache gives nothing: whatever has left the 1 MiB L2 costs 170 ns or more. A cancel touches about 13 lines:
session, account, two results, id bucket, two lines of the order, position, level and four list neighbours. Taken one
after another that is 1-2 µs; overlapped it is 90-200 ns, before any instruction runs. So 4 million/s (250 ns) is near the
limit of this layout on this machine.

## Method

Other jobs kept the load average at 30-80, and the same build varied by a factor of 2 between runs. Separate processes
could not be compared. So one process loaded each build in its own class loader, and one thread replayed the same 4
million commands on each in turn, 100,000 at a time, comparing their outputs. Compare figures only within a row. They are
mean ns for a command, in batches of 256; the reference mix had 4 million resting orders.

| Change | exchange-core mix | Reference mix | Kept |
| --- | --- | --- | --- |
| Prefetch in stages across 128 commands, with loads | 2070 → 1066 | 1311 → 722 | Yes |
| A direct-mapped page cache for each book side | 1066 → 1047 | 722 → 654 | Yes |
| Prefetch with unused volatile loads | 1047 → 1581 | 654 → 971 | No |
| Prefetch by storing 0 into a byte that is always 0 | 1047 → 849 | 654 → 510 | Yes |
| Write the five frequent outputs at fixed offsets, not through SBE encoders | 621 → 573 | 476 → 434 | Yes |
| Branch-free list unlinking | 529 → 554 | 396 → 400 | No |
| Read inputs by address, not through SBE decoders | 554 → 519 | 400 → 380 | Yes |
| No level prefetch for orders that cross | 677 → 696 | 326 → 328 | Yes; within noise, and simpler |
| A window of 40 commands instead of 128 | 696 → 747 | 328 → 325 | No |
| Level pages of 64 prices instead of 16 | 696 → 605 | 328 → 323 | Yes |

Wrong guesses:

- I assumed that C2 keeps an unused volatile load. The time fell back most of the way to no prefetching, so it does not.
- I blamed branch mispredictions and decoding for the flat half of the profile. Removing them gave 0 and 5%. A line-level
  profile put the time on the first use of lines that were already prefetched, which suggests L1 and TLB misses; the
  machine has no hardware counters to confirm it.
- Sparse books freed and created level pages all the time, and each time walked a cold tree. Larger pages fixed that, at
  1 KiB for an order that is alone in its page.

Huge pages and the record layout were there from the start and were not measured by themselves.

## Result

1.6-2.0 million commands/s on the exchange-core mix and 1.8-2.7 million on the reference mix with 16 million orders, on
the overloaded machine. The fastest 5% of batches in the comparisons ran at 330 and 230 ns a command. The target is not
shown. What is left, by profile: prefetch stages 35-40%, the session's result list 8%, the rest flat. Client order ids
add about 240 ns, because a closed order is forgotten 10 s later, cold and without prefetch.

Not tried: results in a contiguous ring for each session; prefetching for forgotten and mass-cancelled orders; a native
prefetch instruction through a critical downcall.

## Deoptimization

C2 leaves out branches that it has never seen, so a first freeze or liquidation sends the order path back to the
interpreter.

| Option | Result |
| --- | --- |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 780 against 487 ns a command, in two processes side by side. Rejected |
| A synthetic history at start (`Engines.warmUpCompiler`) | Kept. `-Xlog:deoptimization` showed which branches it still missed: deleveraging and another account's order id. Both were added |

The stress benchmark's longest liquidation batch was 9.6 ms before the warm-up and 1.2 ms after, but the load differed
between those runs too.

## Margin

Caching exact totals by mark version would recompute a trader's 80 cold positions after every oracle tick, and the risk
scan would read every position each second. An account instead caches bounds over an envelope of 1/64 around each mark.
They survive ordinary ticks, a cancel need not update them, and the scan reads only the account record. An account within
about 1.6% of its gross notional from a limit pays the exact O(positions) check. The exact cache was not built.

## Second round: a log of the real workload

The load average was 80 to 320 throughout, so again only figures within a row compare.

**Roofline.** A C loop prefetches 1,280 random lines of 1 GiB, then uses each after ten dependent multiplications. In ns a
line, over three runs:

| Method | Prefetch | Use |
| --- | --- | --- |
| The line is in L1 already | 0 | 15-23 |
| A store, as the engine does | 16-27 | 28-32 |
| A load | 21-28 | 26-37 |
| `prefetcht0` | 10-21 | 25-36 |
| `prefetcht0` or a store, interleaved with the use of the previous window | 0 | 41-64 |

So a cold line costs about 30 ns more than a hot one whatever the method, and overlapping the prefetch with work gains
nothing. A native prefetch instruction was therefore not built. At 8 to 13 cold lines a command, memory alone takes 240 to
390 ns under this contention, against 250 ns for 4 million/s. Only a layout that touches fewer lines can reach the target.
Instructions could not be counted: the machine has no hardware counters.

**Wrong guess: the synthetic mixes show where the time goes.** A profile of `lucerna replay` on a cluster's log of the
reference workload put 18% in freeing confirmed results and 20% in exact margin checks, which are 5% and under 2% in the
synthetic reference mix. Three messages in 100 fail the cached bounds, mostly from accounts at their margin limit.

Five builds replayed that log (7.3 million messages in entries of 22, on 16 million orders) in turn in one process. Each row
adds to the one above; the figures are ns a message in each third of the log.

| Change | ns a message |
| --- | --- |
| Before | 1119, 1174, 1171 |
| `prefetchBatches` over a backlog; the exact initial margin skips unused markets; the caps | 853, 892, 883 |
| Books and the first tier in `Market`'s own fields; counting messages without bounds checks | 928, 950, 914 |
| Walk confirmed results in the prefetch stages, from both ends | 744, 795, 752 |
| Prefetch an account's positions with stores before an exact check | 624, 669, 626 |

`prefetchBatches` alone took batches of 20 from 638 to 480 ns. The third row showed no consistent gain; two copies of one
build differed by 4%. Touching the output buffer ahead gained nothing, even with another core reading it (275 and 276 ns),
and was dropped.

Not tried: results in contiguous blocks; an exact margin cache for accounts at their limit; prefetching forgotten orders.

## Restore

A first touch of memory costs 4.2 s a GiB on this machine. Seconds to restore 16 million orders from memory, in alternating
processes on 4 shared cores:

| Change | Runs |
| --- | --- |
| Before | 15.1, 14.9, 15.2 |
| Three threads take the page faults; the sort buffer stays mapped | 10.5, 9.1, 10.2 |
| Books built one market at a time, the id index built once, accounts prefetched | 8.0, 9.3, 11.8 |
| Varints a word at a time | 7.8, 11.2, 7.5; encoding did not change measurably either |

I had removed the prefetch of levels, expecting one market's levels to stay in L2. They did not (18% of the profile), so it
is back. With it, a last alternation gave 20.5, 16.8 and 12.4 s before and 6.7, 6.4 and 5.9 s after. Decoding still runs on
one thread.

## Determinism run

It ran on commit 6eae76f or a working copy shortly after it, before this round. Its log ends at 650 million fills with equal
digests; the process ended there without a message, short of the billion.

Repeated on d3f5c15, after this round: equal at all 20 comparisons through 1,000,000,099 fills (state digest 49a9236a...),
in 17 minutes.

## Third round: what is left is memory

The input was a cluster's log of the reference workload: 6.8 to 8.8 million messages in entries of 25 on average, on 16
million orders. Several builds replayed it in turn in one process, 100,000 messages at a time, with ZGC and equal outputs.
The same build took 350 to 900 ns a message depending on what the neighbouring cores did, so each figure is the median ratio
to another build in the same process. Two copies of one build differed by up to 3.5%.

**Roofline.** A C loop gives each command 8 random lines of 2 GiB and 71 ns of other work. Five runs, in ns a command:

| Method | Time |
| --- | --- |
| No prefetch | 1,751-1,854 |
| Stores for 128 commands at a time, as the engine does | 229-376 |
| `prefetchw` for 128 commands at a time | 217-320 |
| `prefetchw` 16 commands ahead, interleaved with the work | 325-439 |
| A helper thread loads the lines first, then the stores | 192-303, without the time spent waiting for the helper |

A line costs 12 ns in a range of up to 512 MiB and 15 to 37 ns in 2 GiB. 8,192 lines cost 7 ns each when packed and 34 ns
on a page each, so the host seems to map the guest with 4 KiB pages, and page walks limit how many misses overlap. A message
touches about 9 cold lines, which is about 200 ns, and executes in about 220 ns once they are loaded. **The target of 250 ns is
not met**, and no method above would hide the first part behind the second.

| Change | Ratio | Kept |
| --- | --- | --- |
| Results in blocks of 21 for each session; lines requested in tight loops; the page cache off the heap (measured together) | 0.91 | Yes |
| Prefetch the records that new orders will get | 1.02 | Yes; within noise |
| Indirect calls between the prefetch stages and the commands. C2 had hit `NodeCountInliningCutoff` and was calling field accessors | 0.97 | Yes |
| A window of 32, 64 or 512 commands instead of 128 | 1.07, 1.06, 1.05 | No |
| Links in a dense array beside the orders, and only one line of most orders; prefetched with loads | 1.04 | No |
| The same, padded so that stores can prefetch it (commit 1b9638d) | 1.03 | No; it also takes 13% more memory |
| Never reuse an old order's slot, so that young orders share pages | 0.92 | No. It is the upper bound for an allocator; I estimate half of it for one with bounded memory |
| No page cursors (`ListSeekIndex`) | 0.95 | No; a bound only |
| Every output overwrites the previous one | 1.00 | Output bytes cost the matching thread nothing |

Wrong guesses:

- I expected a third from the first row and a tenth from the dense links. The neighbours of a young order are young too, and
  often still in L2, while its own links became one more line.
- I expected small entries to be much dearer than a backlog. On this log `prefetchBatches` gains 3 to 5%: an entry of one
  message takes 1.25 µs, one of 11 takes 500 ns a message, and from 22 on it is flat at 400.
- A sampling profiler at 10 kHz adds a quarter to the time, and puts it on the first use of prefetched lines.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` gave 404, 625, 685 and 435 ns against 346, 471, 374 and 532, in pairs
of processes on different cores, which is noisier than the method above.

Not built: an exact margin cache. Exact checks are 5% of the profile, and a cache would serve only accounts that send several
orders between two oracle ticks.

### Parallel execution

Two commands depend on each other if their events share a market or an account. That leaves out the order id counter, the fee
account and rejected commands, so it is optimistic. On the same log the longest chain allows a speed-up of **1.9 in windows of
32 commands, 2.1 in 128 and 2.1 in 1,024**, with any number of cores and free synchronization: one market has a fifth of the
flow, and makers tie the markets together. With the markets split over two threads, 44% of the commands find their account
last used by the other thread, and each such line is one more miss. That would consume most of the gain, on a machine that has
no spare cores. Decision: one thread, and no helper thread.

### Pending work

A replay of the crash workload's log took 0.55 s of engine time for the cascade, and 4,400 batches.

| Part | Before | Change | After |
| --- | --- | --- | --- |
| Ranking for deleveraging | 175 ms | A binomial heap instead of an AVL tree | About 75 ms, in a run in which everything else was 1.45 times slower |
| Liquidation | 175 ms | Prefetch the makers of bankrupt accounts | About a quarter less, relative to the other work |
| Ordinary scans | | Prefetch the makers of every breached account | Slower, because most need one fill. Dropped |
| A slice of triggers | 400 µs, at most 1.4 ms | A budget of 512 instead of 2,048 | Not measured alone |
| Slices for a scan that finds nothing | 500 | A budget of 2,048 instead of 1,024, with dearer liquidation steps | 250, by the rules |

In a cluster the crash second had a p99 of 69, 102, 49, 32 and 35 ms in five runs with different builds and thread counts. The
threads without a CPU of their own were saturated then: the operators' feed threads, each gateway's subscriber to all fills, and
the compilers of every process. With 5 such CPUs the benchmark's own stream of fills had gaps; with 9 it had none. Headroom for
tables that are still empty (1/400 of the state each) did not change that second's p99.

`liquidation_s` was 1.029 and 1.026 s in two runs of different speed. The workload's funding event coincides with an oracle
tick, and the monitor's model can then lose that payment and call an account breached until the next tick. A replay found no
account under maintenance margin whenever the scan was idle and not requested. Counting the payment as the monitor's error changed
nothing (1.032 s), so that guess was at best incomplete. The monitor also kept a breach open when funding cured it, until the
next tick; that fits all the runs, including one of 17 s in which no tick followed. It is fixed, but the run that should have
confirmed it was stopped before its report.

### The final build against the start

The gains above did not add up. Against commit 4b2dc9e the final engine's ratio was 1.00 on a loaded machine and 0.93 on a
quieter one. The frame fingerprints and the scan's prefetch were added without being measured alone, and may cost what the rest
gained. On the exchange-core mix, alternating processes gave 1.65, 2.18 and 1.68 million commands/s before and 1.99, 2.18 and
1.46 million after, which shows no difference.

### Cost of the risk features

One pair of cluster runs on 3 million orders, 14 s each. "Off" has constant prices, so no scan runs. "On" has moving prices,
stops on 30% of the positions, cancel-on-disconnect for all makers and one funding event. Rate limits apply in both.

| | p50 | Median of the seconds' p99 | Engine time a message on the three operators | Steal |
| --- | --- | --- | --- | --- |
| Off | 0.625 ms | 4.2 ms | 677, 820, 590 ns | 4.7 s |
| On | 0.64 ms | 3.6 ms | 850, 869, 914 ns | 1.2 s |

Latency is within 10%, and engine time is 26% higher. One pair with that much steal establishes neither. In a profile of the
replay the scan is 2.5% of the time.

### Restore on several threads

The threads that took page faults now also decode chunks and build the books of ranges of markets. My first version opened the
price levels while linking, in order of id; that made one thread miss on every level, and gained only 6.5 → 5.2 s. Levels are now
opened by the threads that build the books, under one lock. On memory that the host must fault in first, a restore took 20 s or
more with either version. On a loaded machine, alternating in one process, the old restore took 5.0, 3.8 and 3.2 s and the
final one 3.9, 4.0 and 3.6 s, so **no gain is shown**; it was not measured with idle cores for the helping threads.

## Fourth round: the compiled code

Each build ran in a process of its own. The processes took turns on the same CPU, 50,000 commands at a time, and their
outputs were compared. The host was overloaded, and the same build took 430 to 1,400 ns a command, so each figure is the median
ratio of thread CPU times. The flags are those of an operator (ZGC, no uncommon traps) unless a row says otherwise.

I read C2's code for the order path, with samples on each instruction. The way from an amend's message to its entry checks was
about 190 instructions, of which 85 followed references: `state.accounts.positions.baseAddress` is three loads, three ZGC
barriers and three null checks, and is repeated after every call that may have changed memory. Queueing one line for
prefetching took about 20 instructions. The earlier rounds had looked only at memory.

| Change | exchange-core mix | A cluster's log, 16 million orders | Kept |
| --- | --- | --- | --- |
| Only flags: uncommon traps on | 0.99 | | |
| Only flags: G1 and uncommon traps | 0.89, 0.91 | | |
| Table addresses in primitive fields, constant record sizes, a copy threshold in each table, one int table for message formats, a native output buffer, and prefetching stores without a queue (measured together) | 0.82, 0.84 | 0.89, 0.83 | Yes |
| Also id buckets and position directories in lines of 15 slots, so that stores prefetch them | 0.82, in the run of the 0.84 | 0.82, in the run of the 0.83 | Yes |
| Against the third row: load each command's lines from L2 again, one or two commands ahead | 1.02, 1.04 | | No |
| Against the third row: a window of 48 commands | 1.01 | | No |
| Against the third row: `dontinline` for 12 methods, because placing an order still exceeds the inlining budget | 0.97 | | No; a library cannot ask for it |

A C loop on the same machine, in ns for each random line:

| Range | Store | Load | `prefetchw` | Stores to both lines of a record |
| --- | --- | --- | --- | --- |
| 64 MiB | 6.6 | 19 | 5.0 | 12.5 |
| 256 MiB | 7.6 | 19 | 6.0 | 13.8 |
| 2 GiB | 17 | 25 | 7.6 | 16 |

In the profile of the third row on the exchange-core mix, the prefetch stages are about 30%, the first use of a prefetched
line, which is in L2 but not in L1 or its TLB, about 20%, and the rest is flat: no instruction has more than 0.2%.

Wrong guesses:

- I expected the lookahead from L2 to remove most of that 20%. It cost as much as it saved.
- I blamed `-XX:PerMethodTrapLimit=0` for the operator being slower than the benchmark. It is the collector's barriers.
- Counting instructions by single-stepping with `ptrace` took 250 µs a step in this virtual machine, and was abandoned.

The liquidation cascade in the log of `workloads/crash.toml` took 0.90 of its time, in one run of five turns. That includes
prefetching the two makers behind the one that trades, which was not measured alone.

Not built: all state at fixed offsets from one address, with static methods. It would remove the remaining references, about 20
a command, and I estimate 10% for it. Queues as arrays with tombstones would save one or two of a command's 11 lines.

`lucerna benchmark engine --mix exchange-core --commands 6000000`, in alternating processes beside other benchmarks, gave 2.31, 2.44
and 1.28 million commands/s before and 3.01, 1.98 and 2.43 million after. **The target of 4 million is not met.**

The determinism run on this engine was equal at all 20 comparisons through 1,000,000,177 fills, and ended in the same state digest
(29a8d32a...) as the run on the engine before this round.

## Fourth round: validation, and a second thread

The method is that of the first round, at a load average of 55 to 100 on 32 cores. Each figure is the median ratio over 40 slices
of 100,000 commands, and all builds gave equal output checksums. Two copies of one build differed by 0.7%. The exchange-core mix
ran in batches of 256, and the reference mix (Zipf markets and makers, 4 million orders) in batches of 25.

Rules version 3 and the validator that reads the schemas had made the engine slower: the release took 0.93 and 0.89 of its time.

| Change | exchange-core | Reference | Kept |
| --- | --- | --- | --- |
| Accept the four frequent messages with constants, before the general validator | 0.86 | 0.89 | Yes |

The next rows compare with the build after that change.

| Change | exchange-core | Reference | Kept |
| --- | --- | --- | --- |
| Result blocks of 256 bytes instead of 1,024, for fewer pages and cache sets | 1.01 | 1.00 | No |
| Of 128 bytes | 1.04 | 1.00 | No |
| Blocks of 256 bytes, and a prefetch of each level's page record | 1.01 | 1.01 | No |
| Blocks of 256 bytes, and a window of 32 or 64 commands | 1.03, 1.01 | 1.01, 1.02 | No |
| A window of 256 commands | 1.05 | 1.01 | No |
| Touch a command's lines again two commands ahead, for L1 and the TLB | 0.99 | 1.04 | No |
| Huge pages for small regions too | 1.00 | 1.01 | No |
| The position directory by market instead of by account | 1.01 | 1.03 | No |
| Sessions and stored results on a second thread (commit 546c203), three runs | 1.14, 1.05, 1.05 | 1.81, 1.88, 2.02 | No |

Separate JVMs that took turns on one core differed by at most 4% between G1 and ZGC, with and without huge pages for the heap, and
with and without the trap limits.

**The second thread.** The third round showed that splitting by market gains little, so this design splits by table, and the
threads share no record. The second thread checks frames, owns the sessions and their results, and passes each command on in a
ticket of one cache line; the matching thread returns the result in another. That work is about a fifth of the profile, and I
expected to gain 5 to 10%. It lost. My explanation, not measured by parts: two lines that move between cores replace two or three
cold ones, and a batch waits for the first tickets and the last results, which came to about 7 µs on batches of 25. Stages that
run across batches would hide that wait, but an operator needs each batch's outputs at once. Output encoding was not moved, because
it costs the matching thread less than a handoff would. Decision: one thread.

What is left is flat: prefetch stages a third, the first use of prefetched lines about a sixth, and no other line above 2%.

**Result.** The round only won back what the new rules had cost. The final build took 1.01, 0.98 and 0.97 of the release's time on
the exchange-core mix, and 1.01, 1.02 and 0.99 on the reference mix. Separate processes, alternating three times, gave 1.74 to 2.15
million commands/s against the release's 1.84 to 2.32. Not prefetching the line after a single result gained nothing (1.00 to 1.03).

## Fifth round: upper bounds, and two threads that take turns

Both 3 million commands/s alone and 1.2 million/s in a cluster need about 27% less time for a command. Before building
anything I measured what each remaining idea could gain at most, by deleting the work in question. Each variant ran in its own
process with an operator's flags, and they took turns on one CPU, 40,000 commands at a time, at a load average of 45 to 115. The
figures are median ratios of thread CPU time over 210 to 250 turns. The inputs were the exchange-core mix, and a cluster's log of
the reference workload (8.4 million messages in entries of 320, on 16 million orders). A command took 320 to 420 ns in the fastest
tenth of the turns and 350 to 560 ns at the median, so the neighbouring cores matter more than any row.

| Variant | exchange-core | Cluster's log |
| --- | --- | --- |
| Every reference and table address a JIT constant (static `@Stable` fields) † | 0.98 | |
| No list of orders for each position † | 0.97 | 1.01 |
| All stored results in one block † | 0.97 | |
| No output stores † | 0.92 | 1.00 |
| No copy-on-write tests and no page cursors | 0.95 | 0.97 |
| Never reuse the slot of an order that is over 500,000 ids old | | 0.94 |
| Uncommon traps on, and the parallel collector | 0.94 | |
| Regions staggered over the cache sets | 0.99 | |
| An AVL tree that stops rebalancing at an unchanged height | 1.00 | 1.00 |
| Prefetch the second result block, and reject on twice the maintenance margin before the exact check | 1.02 | 1.00 |
| No prefetch of list neighbours (a control) | 1.46 | 1.62 |
| During a freeze | | 1.06 |
| Outputs into 256 buffers in turn, as under a backlog | | 1.05 |

† Both sides had uncommon traps on and no warm-up.

I had estimated 10% for the first row and 8% for the second. None was kept: all bounds together are about the 27%, and a
correct version of each would get only a part of its bound.

Without the warm-up, an operator's flags gave 1.29. The order path is then compiled during the preload, which has no cancels, and
without traps it is never compiled again. So `WarmUpHistory` decides the operator's speed, not only its first seconds.

A C loop shows why a real prefetch instruction would not help. In ns for each of 256 lines, to load them and then to use them in a chain:

| Cold lines, of 2 GiB; the others of 2 MiB | Store | Load | `prefetchw` | Use |
| --- | --- | --- | --- | --- |
| All | 15.0 | 15.4 | 15.0 | 4.6 |
| One in 4 | 9.2 | 12.3 | 8.5 | 3.8 |
| One in 16 | 5.4 | 8.1 | 4.2 | 3.8 |

**Two threads that take turns.** The prefetch stages are 38% of the time, and the core is idle in them. A helper cannot fill
another core's L2 or TLB, so this prototype moved the execution instead: one thread executes a window while the other prefetches
the next into its own core, and then they exchange roles. Execution stays serial, and the outputs were equal. Batches had 3,000 to
5,000 commands, which is the best case for it.

| Window | exchange-core | Cluster's log |
| --- | --- | --- |
| 2,000 and 4,000 input bytes | 1.25, 1.46 | |
| 8,000 | 1.01 | 1.13 |
| 8,000, with a second prefetch after the exchange | 1.12 | 1.07 |
| 24,000 | 1.55 | 1.48 |

At 8,000 bytes the fastest tenth of the turns gained 8 to 11%, probably when the host ran both threads under one L3 cache. My
explanation for the rest, not measured: the hot accounts, books and markets move between the cores at each exchange. A guest cannot
choose its cores, and the design needs one more CPU for each operator. It was a throwaway of 30 lines, with unsynchronized reads.

## Figures of release 0.1.0

The figures are from a 32-core AMD EPYC (family 26) virtual machine, on one thread unless a row says otherwise. The same build
varies by a factor of 2 with the load on the neighbouring cores. On the exchange-core workload the engine **meets
the required 2 million commands/s and misses the target of 4 million**. About half of its time is
cache and TLB misses. Rows marked † are from a build that takes
about 1.2 times as long for a command.

| Measurement | Command | Result |
| --- | --- | --- |
| exchange-core mix, batches of 256, G1 | `engine --mix exchange-core` | 2.14 to 2.74 million commands/s in 18 replays by 6 processes, on an idle machine |
| exchange-core itself, on 12 shards of a similar machine | Its own harness | 1.93 to 2.04 million commands/s |
| Reference mix on 16 million orders (2.65 GB), batches of 20, ZGC | `risk-features` | 406 and 475 ns a command, and 1,210 on an overloaded core. The risk features, with funding every 30 s, add 11.5, 13.4 and 13.4% to the time without them |
| Reference mix on 160 million orders (21.9 GB) † | `engine --resting-orders 160000000` | 2.44 million commands/s in one run, against 2.09 to 2.25 million on 16 million orders |
| A cluster's log of the reference workload, in entries of 25 messages † | Replayed from memory | 490 and 560 ns a message. An entry takes 5 µs at the median; the longest have about 780 messages |
| The same workload inside an operator, on 3 million orders † | `entry_execution_ns` | 590 to 910 ns a message |
| `freeze()` | During that replay | 3 to 42 µs |
| Encoding 16 million orders | After that replay | 2.2 to 3.7 s of CPU for 434 MB |
| Restoring them from memory, with 3 helping threads (an operator uses 4) | The same | 3.6, 3.9 and 4.0 s; 20 s or more if the host must fault the memory in |
| Liquidating 20,000 accounts † | `stress` | 183 ms of engine time in 945 batches; the longest took 0.6 ms |
| Cancelling 1.16 million orders † | `stress` | 1.3 s in 34,822 batches, their other commands included; p99 117 µs, the longest 2.2 ms |
| Determinism | `determinism` | Equal digests through a billion fills in three JVMs (ZGC, Serial, and G1 restoring from snapshots), and through 100 million in a fourth with C1 only |

These ran on a cluster at 200,000 messages/s on 16 million orders and 32 cores, with `lucerna bench FILE`. The last run of the
crash had 2 CPUs of steal.

| Workload | p99 of the phase | p99 of the worst second | Other |
| --- | --- | --- | --- |
| `bench/workloads/crash.toml`, three runs | 2.1, 3.0 and 5.8 ms | 4.9, 6.3 and 9.8 ms | 25,900 accounts liquidated in 0.53, 0.55 and 0.85 s. The full feed's p99 was 8 to 20 ms |
| `bench/workloads/million-cancel.toml`, two runs | 3.3 and 6.8 ms | 9.2 and **11.6** ms, against a bound of 10 | The second had 0.6 CPU of steal, and its calm seconds were at 3 to 9 ms |

On the reference workload with stops and cancel-on-disconnect, nine phases with a risk scan every second alternated with nine
at constant prices. The median ratio was 1.01 for p50 and 0.99 for p99, but single pairs ranged from 0.62 to 1.36 for p99
([method](risk-feature-cost.md)). Rate limits cannot be turned off, and apply in both.
