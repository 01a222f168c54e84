# r6-operations-02: a second `remove-gateway` leaves one gateway

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After an interrupted removal of one of three gateways, the removal of another stopped and revoked it. A later restart of two operators then waited for that gateway.

**Cause.** Each command had its own check, and this one counted suspended and unready gateways among those that remain.

**Fix.** `LayoutCheck` is the one check of every command that changes or restarts a server. It counts only servers that are ready and not suspended, and leaves a pending removal out of the sites.
Refusing every change while another is pending was rejected: a pending change needs all operators, so the move of a lost one must stay possible.

**Cost.** A gateway cannot be removed while too few of the others are ready.

**Test.** `LayoutCheckTest.suspendedGatewayDoesNotRemain` and `unreadyGatewayDoesNotRemain`.
