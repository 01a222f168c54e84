# An archive that is removed during its move stays suspended

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `cluster status` reports the removed archive as pending. By reading, no command ends that, and the same holds for a retired operator.

**Cause.** `RemoveArchiveCommand` leaves the name in `suspended_nodes`.

**Fix.** The same version of the manifest removes the name. `cluster status` reports only servers that the deployment still has, which covers a retired operator.

**Cost.** None.

**Test.** `LayoutCheckTest.archiveRemovalEndsThePendingMoveOfThatArchive`. The line of `cluster status` has none.
