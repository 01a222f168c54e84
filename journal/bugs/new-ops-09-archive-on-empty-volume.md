# new-ops-09: the only archive starts once without its volume, and the history gets a hole

State: fixed.

An independent model tester started the archive on an empty mount point, and mounted its volume five epochs later. The operators
had pruned on the empty archive's reports, with no alarm.

The cause and the fix are those of [ledger-06](ledger-06-new-archive-releases-unarchived-log.md): the reports of an archive that
starts later than an earlier one do not count. A marker beside the archive's keys, as the registry has, would also have
refused every archive that has really lost its disk.

The case `firstPosition=15` of `ArchivePinTest.archiveThatLacksArchivedEntriesReleasesNothing` shows it.
