# kb22: A mirror image with an unconfirmed entry stops the registry

State: fixed.

**Found by** the project's own list of limits.

**Symptom.** The mirror returned to an image that ended with an entry whose number another entry had since taken. The registry refused to run.

**Cause.** Any difference between the histories was taken for a foreign file.

**Fix.** The mirror is written first and one entry at a time, so this fault can change only its last entry. If the local copy has the same
predecessor and another entry there, the mirror's file is renamed to `registry.db.diverged-N` and caught up. Any longer difference is
still refused. If the entry was confirmed after all, which takes an earlier rollback of both copies, an operator's receipt for it stops the
registry, and the renamed file still has it.

**Cost.** A new route at the mirror. With the mirror of an earlier release the registry stops as before.

**Test.** `DiskFaultTest.replacesAMirrorThatEndsWithAnUnconfirmedEntry`. `refusesCopiesWithDifferentHistories` had a case with a
difference of one last entry, which is this fault; it now has two entries.
