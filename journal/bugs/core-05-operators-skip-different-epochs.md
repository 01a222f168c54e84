# core-05: Operators skip different epochs, and no checkpoint is signed

State: fixed.

An independent model tester found it on real processes.

**Symptom.** With one operator down and saves of 1.4 epochs, one operator saved the even epochs and the other the odd ones. Trading went on, but no
withdrawal could be paid and the log was not pruned. It takes short epochs, such as those of the runbook "Disk full".

**Cause.** `EngineAgent` skips a snapshot while its own previous save runs. Nothing brings the operators back to the same epochs.

**Fix.** `PeerStatus` names the last epoch end that its sender skipped. An operator that skipped the previous epoch holds its next snapshot for two
status intervals (`SnapshotAligner`). If the peers' skips leave no majority among the operators that report, it skips that one too, and is free when
they are.

| Rejected option | Why |
| --- | --- |
| After a skip, save only every second or fourth epoch | One skip during a replay would double the wait for withdrawals, and could drop an early or a last epoch |
| The leader postpones the epoch's end while a majority saves | A stalled snapshot disk would change the schedule, and a new leader would not know of the postponed end |
| Abandon a running save that has no majority | The thread can be blocked in that save's write |

**Cost.** The save after a skipped epoch starts 100 ms later. One more field in `PeerStatus`; an earlier release reports no skip, and is not aligned.

**Test.** `SlowSnapshotDiskTest.checkpointsContinueWhileSavesOutlastAnEpoch`.
