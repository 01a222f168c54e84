# Logged hashes end each run of batches

State: fixed.

**Found by** a model tester, on real processes. Under rules version 6, six restarts with `engine_thread_count = 4` ran no parallel window. The logging of output hashes, an unreleased fix, caused it. No result was wrong.

**Cause.** An annotation can follow each batch, and the engine's agent ended a run, and its prefetching, at any slot that is no batch.

**Fix.** Both pass over Raft's own entries.

**Cost.** None measured. The time of a restart was measured neither before nor after.

**Test.** `BacklogExecutionTest.backlogHasTheHashesOfSerialExecution` with annotations. Without the fix its longest run has two batches.
