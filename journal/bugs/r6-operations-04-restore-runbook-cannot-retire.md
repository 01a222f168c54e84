# r6-operations-04: the restore procedure fails while the previous cluster is not retired

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `upgrade retire` wanted answers from operators that could not start, and `cluster up` failed because of those operators.

**Cause.** A restore leaves the earlier clusters with disks of the old history, and `retire` needs running servers as evidence that the archives have their entries.

**Fix.** `restore` retires the earlier clusters on its host, as a part of its transaction, and `retire` accepts a retired cluster. The procedure starts the servers before it retires the others, so that the restored cluster gives that evidence on separate hosts.

**Cost.** Entries of an earlier cluster that no archive has stay only in its files, and the archive reports them as a hole.

**Test.** `RestoreTest.retiresTheClustersBeforeTheRestoredOne`.
