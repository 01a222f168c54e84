# Repeating an interrupted `add-gateway` can add a second gateway

State: open.

**Found by** a model tester, on real processes.

**How it showed.** The command was interrupted while the new gateway started. Its repetition added another.

**Cause.** The suspension is the only record of a pending addition, and it ends before the start.

**Possible fix.** Keep a marker of the command until its last step. There was no time to attempt it.

**Test.** `LayoutCheckTest.repetitionOfAnInterruptedAdditionAddsOneGateway`, an expected failure.
