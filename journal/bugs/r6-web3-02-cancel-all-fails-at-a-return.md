# A cancel-all is refused after a return to rules version 5

State: fixed.

**Found by** a model tester. A regression of [r6-web2-01](r6-web2-01-resent-cancel-all-executes-twice.md), never released.

**How it showed.** A gateway's first cancel-all after the return was refused with "the rules version has changed". Under rules version 5, a resend after `recvWindow` was -1021 although no order was open.

**Cause.** The gateway sent `MassCancelOnce` by its last read of the rules version. Only that command counted the open orders for a late attempt.

**Fix.** When the engine rejects the command, the call continues with the commands of rules version 5. Under those, a late attempt reads the open orders.

**Cost.** One more round trip in both cases. The refusal remains if a later call is pipelined behind the cancel of all orders, because the second command would cancel that call's order.
A late attempt under rules version 5 is -1021 if its read fails, as without the `read` scope, or finds over 1,000 spared stops.

**Tests.** `CancelAllTest.executesAtOnceAfterAReturnToRulesVersion5` and `answersALateResendUnderRulesVersion5ByTheOpenOrders`.
