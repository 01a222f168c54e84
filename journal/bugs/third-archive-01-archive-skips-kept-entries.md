# third-archive-01: an archive with a hole also skips the entries that operators keep for it, and never counts

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** The only archive returned with an earlier copy of its disk. Its hole was wider than the loss, it never counted again, and orders were refused once the log was full.
The same followed the advice of `upgrade retire` to stop the old operators.

**Cause.** It resumed after the latest checkpoint, beyond entries that the operators held, and even beyond some that they had not released.

**Fix.** The first fix resumed at the first unreleased position if that was earlier, which left the hole too wide. The archive now bisects the positions up to there for the first that any
operator exports. That needs no new message, so it works with released operators too. After a hole it downloads the snapshot of the previous checkpoint, which operators normally hold and at which
their log starts, and that of the latest only after five failures. Stopping the old operators loses entries that no archive ever had, which needs a declaration, so `upgrade retire` names that command.

Entries that precede every snapshot that still exists are in the archive's log but cannot be executed, so reads report them as a gap. An empty archive still starts at the latest checkpoint:
an earlier start could be pruned during the copy, and give a new archive a hole and its alarm.

**Wrong guess.** The fix was thought to need a snapshot that operators do not keep. They keep two.

**Cost.** About log2 of the missing entries in requests to each operator, and one more read of the registry for each checkpoint. A checkpoint during the copy can prune the next entries, which
leaves two holes within the period of the former one or, if the copy is slower than the exchange, beyond it. After four bisections that pruning has overtaken, the archive resumes as before.

**Tests.** `EntryMergerTest.skipsOnlyTheEntriesThatNoOperatorHolds`, `continuesWithTheEntriesThatTheOperatorsKeepForIt` and `resumesAfterTheCheckpointIfPruningOutrunsEveryBisection`, and
`ArchiveHoleTest` on real processes.
