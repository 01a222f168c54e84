# A copy of a host directory from before the installation gets a first log

State: open.

**Found by** a model tester, by reading.

**How it showed.** With such a copy and silent status ports, `host install` formats a first log. The operator would vote as if its disk were intact. No loss of orders was provoked.

**Cause.** The copy has [both markers](r6-ops3-lead-early-key-backup-creates-a-voter.md), and the silence of the peers counts as confirmation.

**Possible fix, not tried.** Bind the marker to its inode and creation time. That would not detect a disk image.

**Test.** `BundleTest.copyOfADirectoryFromBeforeTheFirstInstallationCreatesNoVoter`, expected to fail.
