# Restarting all operators

**Problem.** Trading resumed 18 to 29 s after a relaunch, and the end of a ten-minute epoch at peak load meant a replay
of 120 million messages.

All figures are from three operators on one 32-core machine that other jobs kept at a load average of 20 to 100, with 16
million orders (2.3 GB of state) and 4,300 sessions. The time runs from the launch of the operators until one reports
`LEADER`. They are upper bounds: at a load average of 75 an almost empty exchange took 8.7, 11.0 and 13.8 s.

## The time line before

One run at a load average of 32, with 1.7 GB of log and 4.0 million messages after the snapshot. The steps ran in series.

| Step | Seconds |
| --- | --- |
| The JVM commits its initial heap | 1.1 |
| Class loading, configuration and TLS | 1.6 |
| Validating the log | 2.0 |
| Opening ports, and the peers' summaries | 0.9 |
| Loading the snapshot | 5.7 |
| Replay | 3.8 |

Alone in a process the load took 3.7 s: 0.8 to read and hash, 1.2 to decode and link orders, and 1.3 to build the books.
A first touch of memory varied tenfold on this virtual machine, which explains most of the spread below.

## Options

| Option | Result |
| --- | --- |
| Load the snapshot, warm up the compiler, validate the log and load the keys at the same time | Chosen. Only the sum of the changes was measured in a cluster |
| Read and hash chunks ahead on three threads | Chosen: 2.8 and 3.1 s against 5.8 and 3.6, alternating |
| Eight helping threads and more tasks in the decoder | No gain: 3.8, 3.5, 2.8 and 2.8 s. Linking is serial, and the books share one lock |
| Validate the log in 16 MiB requests | Chosen. `dd` read 4.0 GB/s with 8 MiB requests and 1.4 GB/s with 256 KiB |
| Touch pages in place of `MADV_POPULATE_WRITE` | Not kept. In two runs with slow faults the main thread stood still until the faults ended, which suggests the mmap lock. But with fast faults the load took 4.4, 3.9 and 3.9 s against 3.7, 3.6 and 4.0, and I could not produce slow faults at will |
| Local snapshots between checkpoints | Not built. They need a frozen view that an epoch's end can revoke, no majority vouches for them, and they shorten neither the log nor a new cluster's catch-up. They could take turns, which would spare the latency |
| Divide a busy epoch | Chosen. It needs no new format. The cost is that operators save for up to a third of the time at peak load; earlier runs put the p99 during a save 5 to 6% above that outside one. I did not measure it again |
| A class archive | Not built; it would save part of the 1.1 s before the load starts |

## Results

| Case | Load average | Release, s | Now, s |
| --- | --- | --- | --- |
| 4.0 million messages to replay, alternating | 61 to 89 | 39.6, 23.0, 22.4 | 38.3, 14.1, 20.9 |
| The same, until the first operator has its state | | 29.0, 19.4, 17.9 | 22.9, 10.1, 13.0 |
| 14.5 million messages, 75 s after an early checkpoint of a ten-minute epoch; keys not yet loaded in parallel | 58 to 65 | | 36.8, 25.4 |

The best run of the first case took 11.5 s at a load average of 29, with the state loaded after 5.5 s. The required 8 and
20 s were not reached here, and an idle machine was not measured. Replay runs at about a million messages a second and is
now the largest part.

## The wiped follower's wait

A follower waited 10 s for an early checkpoint that a stalled peer never signed. It now watches the peers' summaries, and
gives up 1.5 s after the last sign of a save, or 4 s if only signatures are missing. My first try used 1.5 s for both, and
`CatchUpTargetTest` showed that a disk stall of 3 s then costs a whole replay. With epochs of 2 s the leader's saves
renew that wait, which then still lasts 10 s. This was checked in the simulator only.

## Second round: an idle machine

On an idle 32-core machine, `storm.toml` still resumed after 17.6 s. I sampled every thread's run and wait time, and the
operators' logs and status. That run already had the parallel load below, and took 17.8 s, so the load was never the limit.

| Step | Roofline | Measured | Cause |
| --- | --- | --- | --- |
| The JVM starts | 0.1 s | 1.0 s alone | ZGC commits and touches `-Xms1g` before `main` |
| Until the ports open | 0.5 s | At 6.4 to 7.4 s | The main thread parses classes, while the compilers wait for a CPU longer than they run |
| Reading | 0.7 s: three snapshots and 30 s of three logs at the measured 3.2 GB/s | Not separated; three whole logs are 6 GB | Every start read the previous epoch too |
| Loading 16 million orders | 0.5 s: 6 s of CPU on 12 threads | Hidden behind the main thread | |
| Election | 0.1 s | Under 0.1 s | |
| Replaying 6.2 million messages | 4.1 s at the engine's 1.5 million/s | 8.5 s | Entries of 9 messages, and a saturated machine |
| Until clients are served in time | 0.1 s | 2 s | Cold code, and more handshakes |

**The surprise** was on the clients' side. TLS handshakes took 4 to 13 CPUs throughout the outage, because each of 40,000
refused sessions kept trying another gateway.

| Change | Gain by itself |
| --- | --- |
| Partition the orders by account and by book while decoding, then link and queue each partition without a shared lock | 1.5 s in a cold JVM and 0.87 s in a warm one on the idle machine. The earlier 3.7 s are from a loaded one |
| Validate segments on four threads, and those before the checkpoint later | About 0.4 of 2 GB are read. Not timed alone |
| A class archive | The main thread's user time fell from 1.05-1.12 s to 0.53-0.63 s, on a loaded machine |
| Touch the heap after the start | 0.98 s against 0.10 s for an empty program |
| The sessions of one thread share a failed search | 2 handshakes for 150 sessions in `GatewaySearchTest`. It helps the load generator and brokers; 40,000 separate clients would still each search |
| The engine thread prefetches waiting slots, and wakes nobody while 512 wait | The profile had 7% in reading slots, 7% in writing outputs and 4% in wake-ups. Not timed alone |
| A replay discards at once the outputs that it can never verify | Regrowing the buffers that the pool had dropped took 13% of the engine thread in a replay with large entries. Not timed alone |

| Rejected | Reason |
| --- | --- |
| The JDK's AOT cache | 1.16 s of the main thread against 0.88 with a class archive and 1.58 with neither. It also needs an orderly exit |
| `VM.cds static_dump` in the running operator (commit `d79db1b3`) | 1.26 and 1.42 s against 1.02 and 1.35 with a class list, and it leaves files in the working directory |
| Pruning the log before the checkpoint at the start | An archive or a new cluster may still need it |
| Stopping the operator at damage that is found late | Without a supervisor it would stay down, for entries that its snapshot covers |
| Replaying without outputs, from a stored hash | Not built: about a tenth of the engine thread by the profile, and the replay would go unchecked |
| Incremental snapshots | Not built. They are the only way to the target of 3 s, since 30 s of log take the engine 4 s. A full save lasts 17 s at the rate that spares the log's syncs |

These changes were not timed together at full size when they were made; [Performance](../docs/performance.md) has the current figure.

## Third round: one pipeline

Three operators replayed 11 million messages in entries of about 9, on a machine at a load average of 20 to 40. The two builds replayed different recordings of one workload, once each under a profiler.

| Thread | Before, CPU s | After |
| --- | --- | --- |
| `engine` | 10.0, of which 17% outside the engine | 9.0, of which 7% outside |
| `consensus` | 6.0 | 2.3 |
| `hasher` | | 2.8 |

So the engine itself was the limit, at 1.2 million messages/s on this machine, and the guess that reading or checksums held it back was wrong: they already ran on `log-background`, in 0.7 s.
The consensus thread would have been next, at 1.8 million/s. The limit beside the engine is now the SHA-256 chain, which is serial, at 3.9 million/s.

| Option | Verdict |
| --- | --- |
| A slot holds many entries | Not built. A result would wait for its slot's last entry, and a few hundred empty batches of a cascade can emit gigabytes |
| The engine takes a run of slots, whose inputs and outputs lie in shared blocks | Chosen. It replaces the pool of buffers for each slot, the slots' prefetcher, and the offline replay's own three stages |
| Always hash on another thread | Not built. That thread has no CPU of its own, so its waits would reach the order path. It hashes only while no client waits |
| Other compiler flags | The offline replay ran at 1.35, 1.24 and 1.20 million/s with G1, with an operator's flags and with ZGC alone, once each |

Loading was not changed. A start takes about 30 s of CPU in each operator: 13 to decode and link the state, 9 to 11 in the compilers, with no method above 0.5 s, and the rest for classes, keys and the warm-up.

### On an idle machine

One run each, with CPU placement. **Every required figure is missed.**

| Figure | One engine thread | Eight | Required |
| --- | --- | --- | --- |
| `restart.toml`, from each relaunch to the first acknowledgments | 24 and 16 s, with 187 s of steal | 19 and 16 s | |
| Its `resume_s` | 31 and 21 s | 21 and 21 s | 8 and 12 s |
| `lucerna replay` of the second run's log | 1.23 million/s | 1.38 and 1.21 | 4 |
| `catch-up.toml`: the lag when the handoff was aborted | 6.3 s | 9.7 s | A handoff |

The first power loss was meant to follow a checkpoint, but that save had not ended, so both runs replayed over 40 s of log. The replayed log has 4.5 messages in an entry and spans both
outages, and stale prices kept 56% of its commands out of parallel windows. In `catch-up.toml` both clusters and the load share the 32 CPUs.

## Fourth round: the time line

The benchmark machine has 32 virtual CPUs on 16 cores, which three operators share with four gateways and the load generator. I polled each operator's status ten times a
second and each thread's CPU time twice. The memory was touched before each run. This is `restart.toml` on cf74ca9e, whose run had 2 to 4 CPUs of steal. Times are seconds from the launch.

| Step | Roofline | First loss | Second loss | Limit |
| --- | --- | --- | --- | --- |
| Ports open: JVM, classes, keys, log scan, feed history | 2.4, for an operator alone | 5.5 | 5.5 | The main thread gets 0.2 to 0.3 CPUs |
| Recovery with the witnesses | 0.1 more | 5.9 | 6.0 | |
| Snapshot read, verified, decoded and linked, beside all that | 3.5, for an operator alone | 7.9 | 7.0 | CPU: 28 s in each operator, on about 14 CPUs for all three |
| Election | | 7.8 | 6.9 | It overlaps the load |
| Replay | 6 and 3 more, at the 2.0 million/s of a smaller state | 22.8 | 17.4 | 12 and 6 million messages, at 0.3 to 1.2 million/s |
| `resume_s`, which also counts the kill before the launch | 0.1 more | 32.6 | 22.0 | Margin checks with stale prices, cold code, and polling threads that took the compilers' CPUs |

- A start takes 13 s of CPU to load 16 million orders, 8 in C2, 2.4 in C1, 2 for the warm-up, 1.7 in the main thread and 0.6 for the keys. No method has a tenth of it.
- Gateways and the load generator use 8 to 13 CPUs to refuse 200,000 messages a second. The gateways' profile is that of ordinary socket work.
- No back-off matters: those of the gateways and the SDK end at 250 and 500 ms.
- The first loss is meant to follow a checkpoint by 2 s. With that steal the save was late, so the operators replayed the previous epoch too.

One run then had ten power losses, 16 s into epochs of 36 s, and switched the variant at each. Each replayed 3.3 million messages. A cell has two restarts, and steal was under 1.4 CPUs.

| Variant | Loaded | From there to a leader | From there to `resume_s` | `resume_s` | Verdict |
| --- | --- | --- | --- | --- | --- |
| Eight engine threads, as before | 6.4, 7.2 | 6.3, 6.3 | 7.6, 4.6 | 20.3, 18.1 | |
| One thread, and no warm-up of windows | 6.4, 7.2 | 4.3, 4.3 | 5.0, 4.3 | 15.7, 15.8 | Chosen |
| Also no polling on the host for 3 s after an operator begins to serve | 7.8, 7.1 | 5.2, 4.9 | 3.5, 3.2 | 16.5, 15.2 | Chosen. It acts only on the last step |
| Also no warm-up of the engine | 7.0, 6.4 | 5.8, 5.4 | 3.2, 2.9 | 16.0, 14.7 | No clear gain: the replay compiles instead |
| Instead, the heap and the classes are prepared after the load | 7.6, 6.9 | 12.4 with a missed checkpoint, 5.1 | 3.1, 2.8 | 23.1, 14.8 | No clear gain |

Not built: a faster save, which would shorten the replay but lies in the order path's tail; a CPU claim for the engine thread, which gets 0.7 CPUs while the compilers run, and so could save about 1 s;
and skipping the snapshot of an epoch that ends within the replay, which slows it by a fifth but would cost that checkpoint.

### Catch-up

The log of `catch-up.toml` has about 570 messages in an entry, and the state 4 million orders. Single runs, in millions of messages a second:

| Replay | Rate |
| --- | --- |
| `lucerna replay` alone, on 1 and on 8 threads | 2.32, 2.28 |
| The same on one thread, with an operator's JVM options | 2.16 |
| Three of those at once | 2.01, 1.96, 1.98 |
| A new cluster with one thread, beside 600,000 a second | 1.26 to 1.53 |
| A new cluster with eight threads, beside 1 million offered and 0.77 accepted, with 4 CPUs of steal | 0.9 to 1.1 |

**The engine thread is the only limit.** In the new cluster it ran for 0.9 to 1.0 of the time, the consensus thread for at most 0.4, and the hasher and the feed for 0.2 each. The leader's import
was never ahead by more than 3,000 entries, but always kept the engine supplied. A save lowered the rate by about a tenth. I first blamed ZGC and the compiler options, which cost 7%. The remaining third goes to
the busy machine, probably to the sibling threads of each core. So a new cluster on machines of its own can at best just reach twice 1 million a second.

At 600,000 a second it began to replay 8 s after its launch, 19 s behind, and had caught up after 25 s. The handoff completed with a gap of 17 ms.

### Result

One run each on 8fcf153c, which also has cheaper margin checks while prices are stale. **The required figures are still missed.**

| Figure | cf74ca9e | 8fcf153c | Required |
| --- | --- | --- | --- |
| `restart.toml`, early: a leader; `resume_s` | 22.8; 32.6 s, with a late save | 11.2; 15.0 s, for 3.4 million messages and 0.4 to 2.4 CPUs of steal | 8 s |
| `restart.toml`, late | 17.4; 22.0 s, for 6 million messages | 21.0 s; not reached in the 23 s before the run ended, for 8.5 million and 1.1 to 3.3 CPUs of steal | 12 s |
| `catch-up.toml` at 750,000 a second | | 1.16 million a second. It caught up 45 s after its launch, and the handoff completed with a gap of 60 ms. Over 2% of the messages were refused | 2 times live; 25 ms |

The rows do not compare like with like. The late loss now replays more, because trading resumed sooner after the early one. Most of the early gain is the save that ended in time; the table of variants has this round's own gain, 2 to 5 s.
Clients still need over 3 s from the leader's start until their answers are timely, although the engine thread now runs for only 0.4 of that time. That step is not explained.
