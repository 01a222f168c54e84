# Repeating an interrupted upgrade adds a further cluster

State: fixed.

**Found by** a model, by reading, in the search for more of the repeated `add-gateway`'s kind.

**How it showed.** A repeated `upgrade run` or `upgrade start` would create another generation, or refuse because the handoff is announced.

**Cause.** Nothing recorded which cluster the command had created.

**Fix.** `PendingUpgrade` records the generation with the options and the build, until the command's end or `upgrade retire`. A repetition with the same ones continues at the present stage. A second upgrade command is refused while one runs.

**Cost.** A repeated run restarts the other servers again.

**Test.** `UpgradeCommandTest.repetitionContinuesAnInterruptedRun`.
