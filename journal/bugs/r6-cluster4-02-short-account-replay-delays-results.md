# An `ACCOUNT` replay of under 131,072 events can delay results

State: open.

**Found by** a model tester, on real processes.

**How it showed.** A replay of 127,000 events to a listener of 25 µs delayed a result by 1.7 s. By reading, a slow link does the same.

**Cause.** By reading, the SDK can settle into reading no faster than its listener, so results wait behind the gateway's queue of 2 MiB and the socket buffers.

**Possible fix, not tried.** Refill the replay only when the connection's queue is almost empty, and read ahead while a request awaits its result.

**Test.** `FeedTest.resultWaitsAtMostOneSecondBehindAnAccountReplayOnASlowLink` is an expected failure. With the default settings and a link of 8 Mbit/s, the gateway queues 4.9 MB of a replay ahead of a result.
The busy listener has no test of its own. Whether the SDK reads ahead depends on the bytes that the kernel yields in each poll, which its fixture would have to assume.
