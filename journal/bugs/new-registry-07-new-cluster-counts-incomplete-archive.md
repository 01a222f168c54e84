# new-registry-07: after an upgrade the new cluster counts an incomplete archive

State: open.

A source cluster of an earlier release sends no coverage, so its successor still counts an incomplete archive, as the expected failure
`ArchivePinTest.newOperatorWaitsForTheCompleteArchiveAfterAnEarlierRelease` shows.

An independent model tester started the only archive without its volume, and upgraded. The new cluster pruned on that archive's reports, and an
acknowledged fill was missing from the history once the volume was back. It is the remainder of
[ledger-06](ledger-06-new-archive-releases-unarchived-log.md).

Each operator keeps what the archives have covered in its own directory, so a new one accepted the first archive that reported. A standby operator
now takes that coverage from the old cluster's status, and it overrides earlier reports. `backup` and `restore` copy it from the source, or derive
it from the archive that is the source. An operator on an empty disk needs none: its log starts at a snapshot, and its peers keep the earlier entries.

Requiring the whole history by default was rejected, because an archive that is added later could then never count. So a cluster that takes over
from 864b79d or 4cf8e2c, which record no coverage, still accepts the first archive that reports.

Cost: `SourceStatus` has two more fields.

`ArchivePinTest.newOperatorWaitsForTheCompleteArchive` and `RestoreTest.keepsWhatTheArchivesHaveCovered` show it.
