# operations-05: A restore hides an old registry

State: fixed.

**Found by** an independent model tester.

**Symptom.** After the loss of both registry disks and of two operators, `restore` succeeded against a registry backup. The next deposit got a
used number, left its wallet and was never credited. `restore archive-0` failed with a mismatch of checkpoints.

**Cause.** `restore` moved the surviving receipt away with the log, and never compared the source's deposits with the registry's. It also
replayed an archive from its newest snapshot, although it must produce the snapshot of the latest registered checkpoint.

**Fix.** `RegistryComparison` presents the receipts of all local operators first, which also returns their deposits
([kb06](kb06-accept-loss-drops-deposit.md)), and the restore leaves those files in place. A backup or an archive has no receipt, so the
source's deposit cursor is compared too. The refusal prints the options with which `registry --accept-loss` covers those deposits. The
registry makes the same comparison with the leader after each of its starts ([kb01](kb01-claim-paid-twice.md)). An archive whose newest
snapshot is after the registered checkpoint is replayed from its oldest; a second tester found that failure too. If even the oldest is later, the restore
is still refused.

**Cost.** `registry --accept-loss` has two new options.

**Test.** `SnapshotRecoveryTest.restoreRefusesAnOldRegistryWithAndWithoutReceipts`, and
`JournalConfirmationTest.movesNoMoneyUntilTheJournalCoversTheLeadersDeposits`.
