# engine-01-unchecked-replay-tail: The check of a replay omits the last released outputs

State: open.

It remains from the fix of [engine-01](engine-01-cache-outlives-clock-step.md), whose author found it by reading the code.

**Symptom.** If all operators crash and their replay differs only in the last 20 ms, they serve the different results with no alarm. The interval is
longer on a slow snapshot disk and after a power loss. No known bug makes a replay differ.

**Cause.** The snapshot agent writes `released-outputs` after the release, and does not sync it.

No fix has been tried yet. That record says why a write before each release was rejected.

**Test.** `SlowSnapshotDiskTest.noOperatorServesADifferentReplayOfOutputsReleasedDuringAStall`, an expected failure. It injects the difference. Its
script passes if the snapshot disks work.
