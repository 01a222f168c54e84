# Detecting a stalled engine

**Problem.** A model tester ran a build whose engine looped on one input. Trading stopped, but every operator passed `/health`,
`cluster status` exited with 0, and the only alarm advised `declare-lost archives`.

**Options.** The lag behind other operators cannot show it, because all stop at one position. The age of the last verified entry
grows without a majority too, so it cannot name the cause. Exiting would repeat at each restart, and remove the stack that shows the loop.

**Decision.** Another thread samples whether the engine has had the same unfinished work for 5 s (`EngineStallDetector`). An operator reads the
pipeline's existing cursors, so the order path does nothing more. An archive publishes the position that it executes. One sample
counts for at most 1 s, so a paused process is no stall. The timeout is below the archive alarm's delay of 15 s, and a stall suppresses that alarm.

**Limits.** A loop in a query, or a blocked feed thread, is reported as the next position too; the thread dump distinguishes them. An archive's
load of a snapshot is not sampled.

**Independent test.** A model tester paused all engines for 8 s, paused a majority, and restarted all, under light load. None of 4,051 status replies reported a stall.
A large snapshot was not tried; by the code, its load precedes the sampled work, and a replay advances the cursor.
