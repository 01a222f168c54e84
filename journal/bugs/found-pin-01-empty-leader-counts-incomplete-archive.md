# found-pin-01: a leader that started with an empty disk makes its followers drop unarchived entries

State: fixed.

**Found by** an independent model tester, in one run, without a control.

**Symptom.** The complete archive is down, and the other has a hole. All operators restart, one with an empty disk. It becomes the leader and prunes. Each peer then stops briefly, and resets
its log at its return. Entries are in no archive and no log, and the history has a marked gap. No balance or order is lost.

**Cause.** A peer passed on only a report that it had counted since its start, and not its saved coverage. So the empty operator counted the first archive that reported.

**Fix.** An operator that knows nothing requires the whole history, and operators exchange their coverage ([the review](../archive-pin.md)). That also settles four leads: an operator that
missed the holes of two archives counted neither, a new cluster took the old one's position unchecked, a lost archive's report was passed on after the declaration, and a standby kept a declaration that had ended.

**Cost.** `PeerStatus` and `SourceStatus` have two more fields. A declaration now reaches every operator, and an operator that expects an archive makes its peers expect it.

**Tests.** `ArchivePinModelTest`, `ArchiveCoverageTest`, `ArchiveReportTest.emptiedOperatorLearnsWhichArchiveCounts` and `newClusterInheritsWhichArchiveCounts`.
