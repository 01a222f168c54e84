# new-history-04: a damaged time in a snapshot's header deletes the archive's log

State: fixed.

An independent model tester suspected it from the code. A test confirmed that the catalog lists a damaged header.

**How it shows.** The retention deletes all snapshots and log files before the newest snapshot whose time has expired. One flipped bit could make a
recent snapshot look that old. The sign bit does so even with `retention_days = 0`.

**Cause.** The header has no checksum, and only the load of the state verified anything.

**Fix.** Listing a snapshot compares its checkpoint with the manifest's, and its time with that of the first chunk, whose hash the state digest covers.
A snapshot that fails is not listed, and raises the alarm for a damaged file. The format is unchanged.

**Cost.** A start reads the manifest and the first chunk of each snapshot.

**Test.** `SnapshotCatalogTest.listsNoSnapshotWithADamagedTimeOrPosition` flips two bits of each byte of a file, one at a time.
