# third-archive-01: an archive with a hole also skips the entries that operators keep for it, and never counts

State: open.

**What remains.** A gap still reaches to the latest checkpoint, although operators may hold some of its entries. If unreleased entries are lost too, as when the old operators of an upgrade
are stopped too early, the archive does not even copy the rest (`EntryMergerTest.skipsOnlyTheEntriesThatNoOperatorHolds`, an expected failure). A fix needs the operators' oldest position,
and a snapshot there, which they do not keep. It has not been tried.

**Found by** an independent model tester, on real processes.

**Symptom.** The only archive returned with an earlier copy of its disk. Its hole was wider than the loss, it never counted again, and orders were refused once the log was full.
The same followed the advice of `upgrade retire` to stop the old operators.

**Cause.** It resumed after the latest checkpoint, beyond entries that the operators had not released, and so had a hole in those.

**Fix.** It resumes at the first unreleased position if that is earlier. Stopping the old operators loses entries that no archive ever had, which needs a declaration, so `upgrade retire` now names that command.

**Cost.** None. The entries before the next snapshot are in the archive's log but cannot be indexed, so reads still report a gap up to that snapshot.

**Test.** `EntryMergerTest.continuesWithTheEntriesThatTheOperatorsKeepForIt`.
