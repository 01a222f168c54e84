# With `retention_days`, `remove-archive` refuses because of an expired snapshot

State: fixed.

**Found by** a model tester, on real processes. It is a regression of [the comparison of snapshots](r6-restore-lead-removal-ignores-saved-fills.md).

**How it showed.** Two archives had the snapshots of epochs 3 and 12, and of 6 and 12. Epochs 3 and 6 had expired. The removal of the first was refused, and waiting did not help, because no archive copies expired history.

**Cause.** The command compared the first snapshots and the first positions without the retention.

**Fix.** An archive's status has `expiryTimeMs`, and `replayStartTimeMs`, the time of the earliest snapshot that its log continues. The command skips both comparisons if the remaining archive can replay from before the removed one's expiry time.
So a shorter retention of the remaining archive gives up nothing. Holes are compared as before.

**Cost.** Archives of earlier releases report neither time, and get the strict comparison. An expired hole counts until the retention deletes the entries before it.

**Test.** `RemoveArchiveCommandTest.needsNoHistoryThatHasExpiredInTheRemovedArchive`.
