# fifth-ops-02: a restore misses a revocation that the archive on its host holds

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** A key was revoked after the backups of the registry and of an operator. After the restore it placed an order, although the archive's log had the revocation.

**Cause.** `LostKeyChanges` opened each archive at its newest snapshot, and so skipped the entries between the source's end and that snapshot.

**Fix.** It starts at the last intact state up to the source's end. After a hole or damage it continues at the next snapshot, and prints the positions that it could not search.

**Cost.** `restore` replays each archive from that state, which can be a day before an old source's end.

**Test.** `LostKeyChangesTest`, which checks the replayed positions of a scripted archive.
