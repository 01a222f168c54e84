# r6-ledger-07: a brief clock step hides an archive's later history

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With a retention of 30 days, the archive's clock was a year ahead for 5 s. Every history read was then a gap up to 335 days in the future, also after a restart.

**Cause.** The index stored the highest expiry time that it had seen, because RocksDB may have deleted the earlier rows. Nothing limited that time to the rows that existed.

**Fix.** The stored time never passes the last indexed entry. An index that already has a later one is corrected by its next write.

**Cost.** None. The rows from before the step may really be deleted, so they stay a marked gap until the index is rebuilt.
An alarm for that gap was rejected: it cannot be told from the one that a longer `retention_days` leaves.

**Test.** `HistoryIndexTest.clockThatWasAheadHidesNoLaterRow`.
