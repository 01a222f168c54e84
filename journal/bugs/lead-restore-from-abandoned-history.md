# lead-restore-from-abandoned-history: `restore` accepts a source that the registry contradicts

State: fixed.

A model review suspected both cases; neither was shown on real processes.

**Symptom.** A source whose oldest snapshot is later than the latest registered checkpoint reproduces no checkpoint, and `restore` accepted it. After an earlier restore it could be
of the abandoned history, and hold balances that the vault has paid since. A source could also end under a cluster that the registry has as aborted or does not know, whose
every checkpoint it would refuse.

**Cause.** `restore` compared only the epochs, the checkpoints that it replayed, and the deposits.

**Fix.** It refuses a source from before the last restore that does not reproduce the latest registered checkpoint, and one whose active generation is neither confirmed nor pending.
Refusing every source of an earlier history was rejected: one that reproduces that checkpoint is as safe as any other, and repeating a restore needs it. Backups have no
history id, so the time of the last entry stands for it.

**Cost.** Repeating a restore from a source that is ahead of the registry needs `--history-id`.

**Test.** `RestoreTest.refusesAnAbandonedHistoryThatStartsAfterTheRegisteredCheckpoint` and `refusesASourceWhoseClusterTheRegistryHasAborted`.
