# The resend of an interrupted cancel of all stops is rejected

State: fixed.

**Found by** a model tester. A regression of [r6-web2-01](r6-web2-01-resent-cancel-all-executes-twice.md), never released.

**How it showed.** A `DELETE v1/algoOpenOrders` had an unknown outcome or was refused, during a pause of operators or a stall of disks. Its resend within `recvWindow` was -1021, "has executed", and the stops stayed open.

**Cause.** The call records its id in the engine, and then cancels each stop. An attempt that ended between the two counted as executed.

**Fix.** The engine keeps the last order id with the call id, and returns it to a late repeat. The repeat cancels the stops if none is newer. Every reply follows the first record, so a stop that was placed after a reply is newer.

**Rejected.** Comparing a stop's time with `timestamp` depends on the client's clock.

**Cost.** None in state. If a stop was placed after the interrupted attempt, the resend is still -1021 and cancels nothing, and the client must sign the call again.

**Tests.** `CancelAllTest.resendCompletesAnInterruptedAttempt` and `MassCancelOnceTest.lateRepeatNamesTheLastOrderIdBeforeTheFirstCommand`.
