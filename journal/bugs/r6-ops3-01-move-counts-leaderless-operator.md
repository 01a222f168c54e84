# `move-node` counts an operator that is cut off from its peers

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With one of three operators cut off, the move of a second was accepted, and trading stopped.

**Cause.** The check counted every operator that had recovered.

**Fix.** An operator counts only if it knows a leader. A running operator that is to move must also report that the others could serve without it. The manual runs the restart check before the step that stops a server.

**Cost.** A move is refused during an election, and must be repeated. For an operator that is already stopped, the command does not see whether the others can write to their disks; the restart check before that stop does.

**Test.** `LayoutCheckTest.moveLeavesAMajorityOfConnectedOperators`.
