# r7-overload-01: a stall while an overload's backlog drains gets cancels refused

State: open.

**Found by** a model tester. On real processes with interpreted engines, 21% of the risk-reducing requests were refused in an overload's first 5 s. That this cause explains that run is inferred.

**How it showed.** With a backlog of 200 ms, a stall of 500 ms got 1,690 cancels refused, which arrived at a tenth of the capacity. With a backlog of 700 ms, a stall of 400 ms got 6,170 refused.

**Cause.** `RequestCredit.limitCancelsIfQueueStands` limits cancels when the queue has not shrunk by a tenth in 500 ms. It counts a stall's time, and the requests that queue meanwhile.

**Proposed fix.** Commit d9a1db78, which is not applied, leaves both out for an interval of 100 ms or more. It passed `OverloadTest` and `OverloadFaultTest`, and one real run with it refused no such request in those 5 s. The full suite has not run on it.

**Test.** `OverloadTest.refusesNoCancelForAStallWhileTheBacklogDrains` is an expected failure.
