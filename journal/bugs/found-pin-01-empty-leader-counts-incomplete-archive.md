# found-pin-01: a leader that started with an empty disk makes its followers drop unarchived entries

State: open.

**Found by** an independent model tester, in one run, without a control.

**Symptom.** The complete archive is down, and the other has a hole. All operators restart, one with an empty disk. It becomes the leader and prunes. Each peer then stops briefly, and resets
its log at its return. Entries are in no archive and no log, and the history has a marked gap. No balance or order is lost.

**Cause,** from reading. A peer passes on only a report that it has counted since its start, and not its saved coverage. So the empty operator counts the first archive that reports.

No fix has been tried yet. An operator without a coverage could adopt a peer's before it counts any archive.

**Leads from reading, not run.** An operator that is down while each of two archives gets a hole may count neither afterwards. A new cluster takes the old one's archived position unchecked.
After `declare-lost archives`, peers pass on the lost archive's report until another counts.

**Test.** `ArchiveCoverageTest.emptyOperatorLearnsTheCoverageOfARestartedPeer` is the expected failure.
