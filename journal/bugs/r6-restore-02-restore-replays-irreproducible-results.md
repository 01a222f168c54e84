# `restore` refuses a sound source after a result that no build reproduces

State: fixed.

A model tester read it from the code. `restore OPERATOR` replayed from the oldest snapshot, and `restore BACKUP --archive` from the backup's. So a nondeterministic result, or a release that miscomputed and whose state was adopted, ended both with a mismatch.

**Fix.** A restore starts at the newest intact snapshot up to the registered checkpoint, and still copies the earlier log. After a mismatch, `--archive` starts at the archive's newest snapshot, which leads to the same last entry.

**Rejected.** The newest certified snapshot: one after the registered checkpoint would hide that an abandoned history contradicts it.

**Cost.** The restored operators lack the source's older snapshots.

**Tests.** `RestoreTest.startsAtTheRegisteredSnapshotIfTheEarlierLogDoesNotReproduceIt` and the test after it; `AdoptionRunbookTest` on real processes.
