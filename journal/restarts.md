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
