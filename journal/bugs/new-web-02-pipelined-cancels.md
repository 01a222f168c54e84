# new-web-02: pipelined cancels with a symbol get later calls refused

State: fixed.

Found by an independent model tester. It was a regression from the fix of kb07-web, and was never released.

**How it showed.** Of 3,000 pipelined orders and cancels on one connection, 2,564 got -1008 on a healthy exchange.

**Cause.** If the check of the symbol found no order, the cancel waited for all earlier results and read again, while later calls waited for it.
So such cancels ran one round trip at a time.

**Fix.** The order is read only while the cancel is the key's only pending call on the connection, and the arrival of another call ends the wait.
The gateway records a placement's market at submission. A cancel waits for earlier results only if its symbol contradicts that record.

**Rejected.** Refusing a cancel from that record alone: the placement may be a duplicate of an order in the cancel's market.

**Cost.** A pipelined cancel of an order that the gateway does not remember ignores a wrong symbol; see kb07-cancel-symbol.

**Tests.** `CallEffectTest.refusesNoCallAfterPipelinedCancelsOfUnknownOrders` and `cancelsAnOrderAfterADuplicateOfItsIdInAnotherMarket`.
