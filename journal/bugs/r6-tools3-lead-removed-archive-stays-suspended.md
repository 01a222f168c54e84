# An archive that is removed during its move stays suspended

State: open.

**Found by** a model tester, on real processes.

**How it showed.** `cluster status` reports the removed archive as pending. By reading, no command ends that, and the same holds for a retired operator.

**Cause.** `RemoveArchiveCommand` leaves the name in `suspended_nodes`.

**Possible fix, not tried.** Remove the name in the same version of the manifest.

**Test.** `LayoutCheckTest.archiveRemovalEndsThePendingMoveOfThatArchive`, expected to fail.
