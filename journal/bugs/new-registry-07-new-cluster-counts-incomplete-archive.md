# new-registry-07: after an upgrade the new cluster counts an incomplete archive

State: fixed.

An independent model tester started the only archive without its volume, and upgraded. The new cluster pruned on that archive's reports, and an
acknowledged fill was missing from the history once the volume was back. It is the remainder of
[ledger-06](ledger-06-new-archive-releases-unarchived-log.md).

Each operator keeps what the archives have covered in its own directory, so a new one accepted the first archive that reported. A standby operator
now takes that coverage from the old cluster's status. `backup` and `restore` copy it from the source, or derive it from the archive that is the source.

The first fix left a cluster that takes over from 4cf8e2c, which records no coverage. Such a cluster now [requires the whole history](../archive-pin.md). Once it is active it also
does not count an archive of that release, whose report hides what it lacks. Up to the handoff the old operators decide, and still have this bug.

An archive that was added late cannot be told from one without its volume. The exception is the archive that an upgrade from 0.1.0 added: it starts before the old cluster did, and counts.
After 0.1.0 itself, which serves no archive, any archive counts.

On real processes, a cluster that took over from 4cf8e2c kept its log for an archive without its volume, which ended without a hole. Upgrades from 864b79d to 4cf8e2c and on to this release
needed no declaration.

Cost: availability after an upgrade from 4cf8e2c. The log is kept until the archive has been restarted from this release, and an archive that has a hole or was added under the old cluster needs one
`declare-lost archives`. The alarm names each cause after 15 s. `SourceStatus` has five more fields, and `ArchiveReport` one.

`ArchivePinTest.newOperatorWaitsForTheCompleteArchive`, `newOperatorWaitsForTheCompleteArchiveAfterAnEarlierRelease`, `ArchiveCoverageTest` and `RestoreTest.keepsWhatTheArchivesHaveCovered` show it.
