# lead-archived-position-after-rollback: a position of a replaced history releases new entries

State: fixed.

**Found by** reading, and shown at the unit level only.

**Symptom.** After a restore or a rollback, new entries have positions that an archive had reported. Operators could prune them before the archive had copied them.

**Cause.** The archived position only rose. An archive also reports its old position before it has compared its last entry.

**Fix.** A report names the log time of the archive's last entry, and releases no later entry. A truncated log forgets the release of the removed indexes.

**Cost.** One field each in `ArchiveReport`, `PeerStatus` and `SourceStatus`.

**Tests.** `ArchivePinTest.positionOfAReplacedHistoryReleasesNoLaterEntry` and `truncationWithdrawsTheReleaseOfReplacedIndexes`.
