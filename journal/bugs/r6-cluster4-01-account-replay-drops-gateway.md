# A long `ACCOUNT` replay delays results by 2 s and drops the gateway

State: fixed.

**Found by** a model tester, on real processes. It was a regression of the second fix of [kb23](kb23-long-replay.md).

**How it showed.** During a replay of 252,000 events over 8 Mbit/s, cancels took 2.1 s and the SDK dropped its gateway nine times. With 452,000 events on loopback, a listener of 25 µs saw the same delay.

**Cause.** The SDK pauses the feed only at 32 MiB in its own queue. In both cases the events waited in the gateway's queue and the sockets, with the results behind them.

**Fix.** Such a replay gets a `GAP` again, and `watchAccount` reads the archive. The SDK's pause stays. The tester's scripts have not run since.

**Cost.** kb23 is open again, and a [shorter replay](r6-cluster4-02-short-account-replay-delays-results.md) still delays results.

**Test.** `FeedAgentTest.answersALongReplayOfAnAccountWithAGap`.
