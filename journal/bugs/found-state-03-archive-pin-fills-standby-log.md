# found-state-03: a standby that no archive knows fills its log

State: fixed.

The first fix of [kb10](kb10-history-lost-in-long-archive-outage.md) caused it. An independent model tester ran the archive as on a separate host, where it
learns of a new cluster only from the announcement. That cluster kept its whole log for the archive, filled it, and could not be announced.

A standby now takes the archived position from the old cluster's status. It also prunes for space until it is active, because the old cluster keeps those
entries, and one of an earlier release sends no such position.

Cost: one more field in `SourceStatus`. `ArchiveOutageTest.standbyThatNoArchiveReachesFreesItsLog` shows it.
