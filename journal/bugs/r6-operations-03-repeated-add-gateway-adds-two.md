# Repeating an interrupted `add-gateway` can add a second gateway

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The command was interrupted while the new gateway started. Its repetition added another.

**Cause.** The suspension is the only record of a pending addition, and it ends before the start.

**Fix.** `PendingChanges` records the servers of a change before its first write, until after its last. The repetition continues with them, and another change is refused unless it concerns one of them or a server that is not ready.
The same record serves `remove-gateway`, `move-node`, `add-archive` and `remove-archive`. Their repetitions could add a second archive, move twice, or refuse before the bundles were written.
`init` stages `lucerna.toml` first and renames it last, so its repetition may replace the leftovers, and no deployment exists without its sites. `set-sites`, `remove-archive` and `bundle` now take the lock too.

**Cost.** An interrupted change must be finished or corrected before the next. An `init` that is interrupted while it writes the bundles is complete, and its repetition asks for `lucerna bundle`.

**Tests.** `LayoutCheckTest.repetitionOfAnInterruptedAdditionAddsOneGateway`. `InterruptedChangeTest` interrupts each command before each file change, repeats it, and compares the directory with that of one run.

**Rejected.** Refusing every other change: a pending change that waits for a lost server could then never end.
