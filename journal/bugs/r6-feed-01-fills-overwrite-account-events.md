# r6-feed-01: the copies of the fills shorten the history of account events

State: fixed.

**Found by** `RelayTreeTest`, after [another fix](r6-core-lead-05-empty-gateway-is-a-witness.md) had changed its timing.

**How it showed.** A trader of a paused gateway needed about 500 ms to move, and its `ACCOUNT` feed then had a marked gap. Of the seeds 1 to 10, one failed that way before that fix and three after it.

**Cause.** Each fill is stored for its account and again for the feed of all fills, and both copies were in one ring. The simulator's ring of 128 KiB held about 400 ms.

**Fix.** The feed of all fills has a ring of its own, of half the size. Fills are a part of the account events, so both feeds now reach at least as far back as before.
The history is still bounded, so a long enough absence still gives a marked gap.

**Cost.** 128 MiB more in each operator, with the default `feed_history_bytes`.

**Wrong turn.** The test was first changed to permit that gap, which loosened it. That is undone.

**Test.** `RelayTreeTest`, as it was released, fails without the fix. Its script also has no gap with the seeds 2 to 6.
