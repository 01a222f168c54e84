# new-history-05: a damaged index file fails reads without an alarm

State: fixed.

An independent model tester suspected it from the code.

**How it shows.** History reads that reach the damaged block are refused with `ARCHIVE_UNAVAILABLE`, while the archive's status has no alarm.

**Cause.** `HistoryServer` only logged the failure.

**Fix.** `IndexStore` records a failed read, and the status lists it with the repair until a rebuild or a restart.

**Cost.** None.

**Test.** `IndexStoreTest.raisesAnAlarmFromAFailedReadUntilTheRebuild`.
