# found-state-05: Slow operators still alternate if the third runs but cannot save

State: fixed.

An independent model tester found it on real processes. The fix of [core-05](core-05-operators-skip-different-epochs.md) was incomplete.

**Symptom.** With the third operator's snapshot volume full, the other two saved odd and even epochs, and no checkpoint was signed.

**Cause.** `SnapshotAligner` counted every peer that reported no skip as a signer.

**Fix.** An operator without a state, or with an I/O error since its last snapshot, reports that it cannot sign, and counts as one that is down.

**Cost.** None.

**Test.** `SlowSnapshotDiskTest.checkpointsContinueWhileSavesOutlastAnEpoch`, with the third operator running.
