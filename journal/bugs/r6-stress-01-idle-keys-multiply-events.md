# One owner's keys multiplied its events on the thread of all REST calls

State: fixed.

**Found by** a model tester.

**How it showed.** An owner made one call with each of 200 keys, and then quoted within its rate limit. Other traders' REST cancels took 11 to 20 s.

**Cause.** Each key's web session subscribed to its account's events, with or without a stream, and the budget of copies was by key.

**Fix.** The keys of an account share one record of closed orders, and one subscription for it (`FeedGroups`). A key with a user data stream subscribes itself.
Two streams of each account are free, and all others of an owner share one budget.

**Cost.** A firm with over two streams on one account gets 2,000 events a second for the further ones, where each key had two free streams.

**Measured,** on 32 cores at a load of 70 to 105. With 200 idle keys the slowest cancel took 223 ms. With 900 binary `ACCOUNT` subscriptions, which have no new limit, it took 267 ms.
With two streams on each of 200 keys the median was under 20 ms, but the first burst of events still delayed one cancel, by 0.9 s and 2.6 s in two runs.
Thread dumps of the first run show about 0.3 s of CPU for that burst. It was not measured on idle cores.

**Tests.** `OwnerBudgetTest.theKeysOfAnAccountShareOneSubscription`, `UserSubscribersTest.theKeysOfAnOwnerShareOneBudget`.

**Rejected design.** One subscription for the streams of all keys would let a revoked key get events through another key's connection, after a change of leader.
