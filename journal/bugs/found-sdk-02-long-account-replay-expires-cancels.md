# found-sdk-02: a cancel expires during a long replay of an account

State: fixed.

Found by an independent model tester. A regression of the first fix of [kb23](kb23-long-replay.md), never released.

**How it showed.** `watchAccount` replayed 400,000 events to a listener that took 6,000 a second. A mass cancel was `EXPIRED` within its lifetime, and the session dropped its gateway.

**Cause.** The `ACCOUNT` feed shares the trading connection, and the gateway kept 8 MiB of it ahead of each result and heartbeat. The late heartbeats lowered the estimate of log time.

**Fix.** Such a replay gets a `GAP` again, after which `watchAccount` reads the archive in pages. [found-final-02](found-final-02-account-replay-drops-gateway.md) fixed the shorter replays.

**Cost.** kb23 stays open for `ACCOUNT`.

**Tests.** `FeedAgentTest.answersALongReplayOfAnAccountWithAGap` and `SlowListenerTest.heartbeatBehindTheReplayDoesNotLowerTheLogTime`.
