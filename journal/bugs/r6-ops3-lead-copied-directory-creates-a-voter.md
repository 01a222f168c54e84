# A copy of a host directory from before the installation gets a first log

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** With such a copy and silent status ports, `host install` formats a first log. The operator would vote as if its disk were intact. No loss of orders was provoked.

**Cause.** The copy has [both markers](r6-ops3-lead-early-key-backup-creates-a-voter.md), and the silence of the peers counts as confirmation.

**Fix.** The marker outside `keys/` holds the inode and the creation time of the one inside. A copy of the files has others, also at the same path, so `host install` deletes that marker and prints its warning. A blank marker, which the warning's steps create, is still valid.

**Rejected.** The change time would refuse a first installation after `deploy/systemd/install` has run `chown` for another server of the host, and the boot id one after a reboot. The peers cannot confirm a first installation, because none runs yet.

**Cost.** A directory that is copied or moved to another file system between `host keygen` and `host install` needs the warning's steps.

**What remains.** A disk image, a file system's snapshot and hard links keep both values. Those are a disk that was put back, for which [the limit of P12](../../docs/guarantees.md#the-limit-of-p12) holds. A file system without creation times compares the modification time, which a copy can keep, so there only the inode tells.

**Test.** `BundleTest.copyOfADirectoryFromBeforeTheFirstInstallationCreatesNoVoter`, `directoryRestoredAtItsOwnPathNeedsTheStepsOfTheWarning` and `renamedDirectoryWithChangedMetadataGetsItsFirstLog`.
