# kb11: A new cluster forgets a divergence at a restart

State: fixed.

**Found by** the project's own review of the handoff; see [the design](../handoff.md#a-cluster-that-has-diverged).

**Symptom.** A build that is wrong for rare inputs could take over once its operators had restarted.

**Cause.** The count of divergences was kept in memory.

**Fix.** An operator already writes an `evidence-divergence-*` file. A green operator that finds one at its start counts as diverged, so
there is no new format. An operator that dies before that write ends, or whose snapshot volume refuses it, still forgets.

**Cost.** A second attempt after a repair needs those files deleted, and no longer only a restart. The matrix's case `diverge_green` does that
when it goes back to the right build.

**Test.** `HandoffReadinessTest.greenRemembersADivergenceAcrossARestart`.
