# operations-02: a restore from a standby reports success, and the exchange never trades

State: fixed.

An independent model tester and a user's report (reports-00) restored from an operator of a standby cluster. Only that cluster got
the history, so none could trade.

The command took its targets from the generation of the source's directory. It now takes the generation that is active at the
end of the source. If they differ, as for a standby or a retired operator, it builds the active cluster's files by replay, as
it does for an archive. It refuses a target cluster that the launcher has retired.

Cost: such a source is replayed three times. At first the entries before the latest registered checkpoint were not copied from it, which was
[new-ops-11](new-ops-11-archive-gap-after-restore-from-a-standby.md).

A restore of only a majority had stopped working when recovery began to need evidence: the gateways' emptied directories were no
witnesses. The command now leaves a marker there, which says what is true: the gateway has released nothing in the new history.
The gateway turns it into a watermark and deletes it, so a disk that is wiped later is again no witness. Trusting the restored
operators' disks was rejected, because a disk can be put back to its state just after the restore.

`StandbyRestoreTest` and `WatermarkSyncerTest.startsAsAWitnessOfTheRestoredClusterOnlyOnce` show it.
