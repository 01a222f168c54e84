# lead-empty-witness-file: a first start on a full disk leaves an empty `witness-v1`

State: fixed.

A lead of an independent model tester. The final fix of [kb02](kb02-old-disk-trusted-after-timeout.md) caused it.

**How it showed.** The start was refused, as it should be. The next one would take the empty file for damage, drop the watermark of the earlier release, and be no witness until it had followed a leader.

**Fix.** A failed creation deletes the file.

**Cost.** None.

**Test.** `WatermarkSyncerTest.refusesAStartThatCannotSaveAndKeepsTheRestoreMarker`, which makes the creation fail with a dangling link and not with a full disk.
