# new-registry-03: after a damaged block and a restart, the only archive no longer counts

State: fixed.

The fix of [ledger-06](ledger-06-new-archive-releases-unarchived-log.md) caused it. An independent model tester damaged an old block
and restarted every server. The operators raised a false alarm and stopped pruning.

A restarted operator did not know how far the archives had come, so it took an old hole for missing entries. It now saves that position
once in an epoch, which costs one small synced write. `ArchivePinTest.holeInReleasedEntriesDoesNotMatterAfterARestart` shows it.
