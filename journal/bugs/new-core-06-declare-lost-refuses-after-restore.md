# new-core-06: declare-lost refuses after a restore from an operator or a backup

State: fixed.

An independent model tester restored an exchange, and left one operator and one gateway down. `declare-lost` refused both, so nothing traded
until one returned.

The check of [new-core-04](new-core-04-declare-lost-before-registered-checkpoint.md) needs the registered epoch's snapshot, and `HistoryCopier`
copied only the start snapshot and the log. `restore` now computes the registered snapshot by replay, and gives it to every operator. Copying
it would not do, because a backup lacks it. That also ends the false alarm of restored operators about a checkpoint that they have not reached.

Cost: one more replay of the source up to the checkpoint, and the space of one more snapshot for each operator.

`RestoreTest.writesTheRegisteredSnapshotForEveryOperator` shows it.
