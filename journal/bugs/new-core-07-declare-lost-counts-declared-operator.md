# new-core-07: declare-lost accepts the snapshot of the operator that it declares lost

State: open.

An independent model tester rolled one operator back, and declared another lost that ran with an empty log and intact snapshots. The waiting
operators continued the old log, diverged from the registered checkpoints, and had no leader for the up to 70 s of each run. In three of four
runs, `restore` then refused the archive, which it had accepted before.

It is a remainder of [new-core-04](new-core-04-declare-lost-before-registered-checkpoint.md): `checkEpochIsHeld` takes the highest epoch of all
running operators. The fix to try is to count only the waiting ones. It has no test.
