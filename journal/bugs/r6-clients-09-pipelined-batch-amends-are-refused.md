# Pipelined batch amends run one at a time, and are refused

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With operators 5 ms apart, over 230 of 250 pipelined `PUT v1/batchOrders` calls got -1008.

**Cause.** Each batch waited for the results of all earlier calls, and a call waits at most 900 ms.

**Fix.** The items of a batch take the call's position in the order of submissions, as single amends do. `SubAccountEndpoints` has a similar wait for transfers, which is unchanged and untested.

**Cost.** None.

**Test.** `CallEffectTest.submitsPipelinedBatchAmendsInOrderWithoutWaitingForResults`.
