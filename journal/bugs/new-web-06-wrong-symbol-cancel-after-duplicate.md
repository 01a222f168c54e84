# new-web-06: a cancel ignores its symbol after a pipelined duplicate

State: open.

Found by an independent model tester. It came with the fix of new-web-02. It is no regression from 4cf8e2c, which ignores the `symbol` of every cancel.

**How it shows.** A connection pipelines an order, a second order with the same client order id in another market, and a cancel of that id with the second market's `symbol`.
The second order is refused as a duplicate. The cancel should be error -2011, but it cancels the first order, in 10 of 10 runs.

**Cause.** `PlacedOrders.addSubmission` keeps only the market of an id's latest submission. The cancel agrees with that record, so it does not wait.
The first placement has no result yet, and the read is skipped because calls are pending.

**Fix.** None has been tried yet: the bug was found too late for an independent test of a change. Recording that an id was submitted in several markets would make the cancel wait.
But then every cancel of such an id would wait, also a correct one, which risks the refusals of new-web-02. A market id in `CancelOrder` would fix it together with kb07-cancel-symbol.

**Test.** `PipelinedTargetTest.checksTheMarketOfACancelAfterADuplicateInThatMarket` is an expected failure.
