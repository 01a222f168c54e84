# found-late-01: an operator without a report of the archive waits for entries that are archived

State: fixed.

**Found by** an independent model tester. The fix that lets no snapshot replace unarchived entries caused it.

**Symptom.** A restarted follower that was far behind had no state for 60 s, although the archive was current. A follower that was cut off from the archive filled its log and stayed
behind. A full follower never learnt of the archive's return. One more crash then stopped trading.

**Cause.** Only an archive's own report told an operator what is archived, and a recovering operator gets none. It waited for the log, which the leader withheld in favour of a snapshot.

**Fix.** Operators pass on the archive's report that they counted last, and each judges it as it would the archive's own. The first version caused
[found-last-04](found-last-04-empty-operator-releases-peers-logs.md).

**Cost.** Three fields in `PeerStatus`. [A review](../archive-pin.md) later replaced the relayed report by the coverage.

**Tests.** `ArchiveReportTest`, `ArchiveCoverageTest.ignoresAPeerThatCountsAnIncompleteArchive`.
