# What an idle agent does

**Problem.** Each thread hop on the order path costs a wake-up if the consumer blocks, but everything must also work on
two cores.

A loop blocks in epoll or parks. A producer pays a fence and a load, and makes a system call only if the consumer is
blocked. Loops named in `lucerna.spin.loops` first poll for 1 ms after their last work.

All figures come from a shared 32-core machine with a load average of 40 to 80. They rank the options under contention,
and say little about an idle machine.

| TLS echo of 100 bytes on loopback, two runs | p50 (µs) | p99 (µs) |
| --- | --- | --- |
| The server blocks | 40, 50 | 748, 689 |
| The server spins | 20, 22 | 78, 75 |

The reference mix at 200,000 messages/s with 8,300 sessions and a million resting orders; one run each, while other
programs used 14 to 20 cores:

| Servers | Acknowledgment p50 | Log sync p99, bucket bound |
| --- | --- | --- |
| Block (load threads too) | 89 ms | 6.3 ms |
| Spin with `onSpinWait` | 48 ms | 4.2 ms |
| Spin with `Thread.yield` | 4.8 ms | 1.6 ms |

Yielding was kept. The likely cause of its gain is that a thread woken on a spinning core, such as a log writer after its
sync, no longer waits for the end of a time slice. The competing load differed between the runs, so the size of the gain
is not established.
