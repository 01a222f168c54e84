# A replacement host that generates keys before it restores them votes with an empty log

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A replacement host ran `host keygen`, and then copied the backup of `keys/` over the new keys. `host install` gave it a first log while its peers were down, so it counted as an intact disk. After `declare-lost` of another operator, acknowledged orders were missing.

**Cause.** The [markers](r6-ops3-lead-copied-directory-creates-a-voter.md) proved that some key was generated in the directory, and not which.

**Fix.** The marker outside `keys/` also names the generated key.

**Cost.** None.

**Test.** `BundleTest.keysRestoredOverGeneratedOnesCreateNoVoter`.
