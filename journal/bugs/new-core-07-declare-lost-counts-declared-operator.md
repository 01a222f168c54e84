# new-core-07: declare-lost accepts the snapshot of the operator that it declares lost

State: fixed.

An independent model tester rolled one operator back, and declared another lost that ran with an empty log and intact snapshots. The waiting
operators continued the old log, diverged from the registered checkpoints, and had no leader. In three of four runs, `restore` then refused
the archive, which it had accepted before.

It is a remainder of [new-core-04](new-core-04-declare-lost-before-registered-checkpoint.md): `checkEpochIsHeld` took the highest saved epoch of all
running operators. It now requires that a waiting operator has loaded a state at or after the checkpoint. A saved snapshot is not enough, because
an operator that got its certificate only after the start has loaded an earlier one. If any running operator has the snapshot, the refusal
says to restart the waiting ones, which then load it.

The check does not apply to a new cluster while the latest checkpoint is the old cluster's. That was suspected as a further case, and is none:
a new cluster trades only on a log that has `COMMIT`, which follows every checkpoint of the old cluster, and one that was put back to before
`COMMIT` is a standby again. A check would only refuse standby clusters that lag.

Cost: in rare cases a restart of the waiting operators before the declaration.

`DeclareLostCommandTest` shows it.
