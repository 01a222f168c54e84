# new-web-06: a cancel ignores its symbol after a pipelined duplicate

State: fixed.

That holds under rules version 4; [kb07-cancel-symbol](kb07-cancel-symbol-key-without-read-scope.md) covers earlier rules.

Found by an independent model tester. It came with the fix of new-web-02. It was no regression from 4cf8e2c, which ignores the `symbol` of every cancel.

**How it showed.** A connection pipelined an order, a second order with the same client order id in another market, and a cancel of that id with the second market's `symbol`.
The second order was refused as a duplicate. The cancel should be error -2011, but it cancelled the first order, in 10 of 10 runs.

**Cause.** `PlacedOrders.addSubmission` keeps only the market of an id's latest submission. The cancel agreed with that record, and its read was skipped because calls were pending.

**Fix.** The engine checks the market; see [new-web-05](new-web-05-pipelined-amends-refuse-later-calls.md), which also has the cost.

**Test.** `PipelinedTargetTest.checksTheMarketOfACancelAfterADuplicateInThatMarket`.
