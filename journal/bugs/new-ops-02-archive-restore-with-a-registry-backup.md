# new-ops-02: `restore` refuses an intact archive if the registry runs on a backup

State: fixed.

An independent model tester lost a site, started the registry on a backup, and restored the archive. The command reported a
divergence: it built the snapshot of the latest registered checkpoint from a start that was later than that checkpoint.

It now keeps the source's own snapshot and certificate when they are later than the registry's. A first fix replayed from the
archive's oldest state. That fails once retention has deleted that state, and ends early at a hole.

Cost: in that case the majority's signatures vouch for the snapshot, and no registered checkpoint does, as for an operator's files.
Deposits that the registry's backup lacks are checked separately.

`RestoreTest.startsFromTheSnapshotOfTheSourceIfTheRegistryIsBehindIt` shows it.
