# lead-recovering-operator-raises-archive-alarm: an operator without peers says that no archive has its entries

State: fixed.

**Found by** an independent model tester, as a lead.

**Symptom.** An operator that restarted without its peers raised the archive's alarm although the archive was current, and `upgrade retire` could refuse.

**Cause.** An archive reports no position to an operator that recovers.

**Fix.** Such an operator raises no archive alarm, and judges a retired cluster's entries by its saved coverage. Reporting to it was rejected: it could then count an archive by a
requirement that its peers have replaced.

**Cost.** None.

**Tests.** `ArchiveOutageTest.recoveringOperatorRaisesNoArchiveAlarm` and `ArchivePinTest.savedCoverageTellsThatARestartedOperatorHoldsNothingUnarchived`.
