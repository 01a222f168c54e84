# Leads about the archive

The leads that were bugs have their own files in `bugs/`. These were settled before, or are no bugs.

**A single archive that starts once on an empty volume** was fixed earlier by [new-ops-09](bugs/new-ops-09-archive-on-empty-volume.md). `ArchivePinModelTest` now has that fault too.

**The position that an archive reports before it has compared histories** was fixed for a restore by [ledger-01](bugs/ledger-01-archive-keeps-abandoned-history.md).
A rollback changes no history id, and was [a bug](bugs/lead-archived-position-after-rollback.md).

**A snapshot header's time without a checksum** was fixed earlier by [new-history-04](bugs/new-history-04-damaged-snapshot-time.md).

**Real retention expiry** is no bug in the one case that was run: real servers with `retention_days = 1`, whose clocks were moved by 22 hours three times. The oldest file was deleted, a statement
named the gap, and the operators went on counting the archive, also with a longer retention and across an upgrade.

**A statement with only a header** was fixed earlier by [new-history-02](bugs/new-history-02-empty-statement-with-retention.md), and **false gaps** by [new-history-01](bugs/new-history-01-false-gaps.md).

**A damaged last block** was fixed earlier by [new-ops-08](bugs/new-ops-08-damaged-last-block-stops-archive.md), and **a damaged index file without an alarm** by
[new-history-05](bugs/new-history-05-damaged-index-without-alarm.md).

**A read error or a read-only snapshot volume at a start, and a failed certificate write,** were fixed earlier by [lead-snapshot-volume](bugs/lead-snapshot-volume-errors.md).

**The manual's three losses of history** (X26) are gone. Operators prune nothing that no archive has, and every release runs all earlier rules, so neither a skipped release nor the loss of
`index-checkpoints/` loses history ([kb10](bugs/kb10-history-lost-in-long-archive-outage.md)). A hole now takes the administrator's declaration, damage, or a second archive that was down, and is reported as a gap.
A clock that is ahead deletes no file, because the log time must have expired too. It can delete index rows, which reads report as a gap, and a rebuild restores them.

**No checkpoint or alarm follows the replay of a peer's entries** ([core-09](bugs/core-09-missing-oldest-segment.md)). An independent model tester read this in the code, and
`MissingStateTest.onlyRunningFollowerReplaysTheLeadersEntriesFromACheckpointAndSignsTheNext` shows it. The operator stores
none of those entries, so until the next scheduled checkpoint a restart repeats the replay and needs that peer again. The start logs an error if it has an earlier snapshot, and a missing state raises its alarm after 5 s.
It was not changed: the scheduled checkpoint ends that state within one epoch, and a loss in that time needs the loss of a second disk.

**Two archives that return in turn resume at different positions.** The later one skipped entries that operators held, which was [third-archive-01](bugs/third-archive-01-archive-skips-kept-entries.md). They now differ only by
entries that were pruned between their returns. The later one then does lack entries that the other has, so it must not count (`ArchiveCoverageTest.archiveWithAnEarlierHoleDisplacesOneWithALaterHole`).

**An operator's restart keeps a replaced archive listed for one more epoch** is intended (`ArchiveCoverageTest.restartDoesNotForgetAStoppedCompleteArchive`). A start does not know which archives reported in
that epoch, and forgetting a complete one would let one with a hole count. The list matters only if the remaining archive loses a block in that epoch. The operators then wait, with their alarm, until a declaration.
