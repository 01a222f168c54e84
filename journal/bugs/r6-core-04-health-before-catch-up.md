# r6-core-04: an operator's `/health` is 200 before it has caught up

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After a disk's replacement, the first 200 came at position 120 of 8,221. The restart of the next operator then delayed a result by 7 s.

**Cause.** `OperatorReport.canServe` required only a vote and a loaded snapshot.

**Fix.** It also requires that the role is not `RECOVERING`, which lasts until the operator has verified an entry and does not lag.

**Cost.** `/health` also fails while a running follower is over a quarter of its pipeline behind.

**Tests.** `PartialFailureTest.operatorIsHealthyOnlyOnceItHasCaughtUp`.
