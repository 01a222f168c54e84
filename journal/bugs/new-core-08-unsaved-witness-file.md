# new-core-08: a gateway that cannot save at its start forgets its releases at the next

State: fixed.

**Found by** a model reviewer who read the fix of [kb02](kb02-old-disk-trusted-after-timeout.md). A unit test confirmed it; it was not run on real processes.

**Symptom.** A gateway starts while its disk refuses writes, serves, and is killed. After its next start it reports an old watermark as a witness,
so an operator with an old disk could pass its check.

**Cause.** Each start has a new memory file, which `witness.json` names. The previous file was deleted although the new name had not been saved.
The marker of a restore was deleted in the same way.

**Fix.** If the save fails, the previous name becomes a link to the new file. The marker stays until the watermark is saved. A first start, which has no
previous name, is refused.

**Wrong turn.** Linking a fixed name for the first start would have let an emptied directory pick up the file.

**Later.** The final fix of kb02 removed the memory file. A gateway now releases nothing that it has not saved, and refuses every start at which it cannot save.

**Cost.** That refusal.

**Tests.** `WatermarkSyncerTest.reportsNothingAsSyncedUntilAFailedWriteHasBeenRepeated`, `refusesAStartThatCannotSaveAndKeepsTheRestoreMarker`.
