# found-recovery-01: an archive that returns far behind makes the operators count no archive

State: fixed.

An independent model tester replaced a stopped archive, declared the archives lost, and later started the old one again. Its first report, with its old position
and no hole yet, displaced the new archive as the most complete. It then got its hole, so neither counted, and the log filled. Before the fix of
[kb10](kb10-history-lost-in-long-archive-outage.md), forced pruning had ended that state.

A report now changes what the operators require only if the archive has reached the entries that they have released in the present epoch. That position is
saved, so the rule holds after a restart. Requiring the highest reported position was rejected: a complete archive that always lags a little behind an
incomplete one would never be recognized.

Cost: none. `ArchivePinTest.archiveThatReturnsFarBehindDoesNotDisplaceTheCurrentOne` shows it.
