# An archive asks for no snapshot if its log starts at position 1

State: not a bug in this release.

**Found by** a model tester, by reading.

**The lead.** If a release drops the rules version of an exchange's genesis, such an archive cannot replay its first entries, and asks no other archive for a snapshot.

**Why it cannot happen yet.** `RulesVersion.OLDEST` is 1, so this release replays from every genesis. A release that raises it must make `SnapshotFiller` ask for that range too.
