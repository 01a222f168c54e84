# new-registry-07: after an upgrade the new cluster counts an incomplete archive

State: open.

An independent model tester started the only archive without its volume, and upgraded. The new cluster pruned on that archive's reports, and an
acknowledged fill was missing from the history once the volume was back. It is the remainder of
[ledger-06](ledger-06-new-archive-releases-unarchived-log.md).

Each operator keeps what the archives have covered in its own directory, so a new one accepts the first archive that reports. The fix to try is
to take that coverage from the peers and the old cluster. No fix has been tried yet.

`ArchivePinTest.newOperatorWaitsForTheCompleteArchive` is the expected failure.
