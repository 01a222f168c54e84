# lead-retire-before-archive-alarm: `upgrade retire` stops a cluster whose last entries no archive has

State: fixed.

**Found by** reading.

**Symptom.** If the archive stopped in the last 15 s, `upgrade retire` and `upgrade run` stopped the old operators, and the history could get a gap.

**Cause.** The command looked for the operators' alarm, which comes after 15 s.

**Fix.** A retired operator reports `hasUnarchivedEntries`. The command waits 15 s for that to end, and then refuses. For an old cluster of 4cf8e2c it still has only the alarm.

**Cost.** One field in the status. `upgrade run` stops before the retirement if no archive is current.

**Test.** `ArchiveReportTest.newClusterInheritsWhichArchiveCounts`.
