# core-05: Operators skip different epochs, and no checkpoint is signed

State: open.

An independent model tester found it on real processes.

**Symptom.** With one operator down and saves of 1.4 epochs, one operator saved the even epochs and the other the odd ones. Trading went on, but no
withdrawal could be paid and the log was not pruned. It takes short epochs, such as those of the runbook "Disk full".

**Cause.** `EngineAgent` skips a snapshot while its own previous save runs. Nothing brings the operators back to the same epochs.

No fix has been tried yet.

**Test.** `SlowSnapshotDiskTest.checkpointsContinueWhileSavesOutlastAnEpoch`, an expected failure. Its script passes if both become slow in the same
epoch.
