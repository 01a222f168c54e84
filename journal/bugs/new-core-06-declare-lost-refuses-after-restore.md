# new-core-06: declare-lost refuses after a restore from an operator or a backup

State: open.

An independent model tester restored an exchange, and left one operator and one gateway down. `declare-lost` refused both, so nothing traded
until one returned. Nothing is lost, and a restore from an archive is not affected.

The check of [new-core-04](new-core-04-declare-lost-before-registered-checkpoint.md) needs the registered epoch's snapshot, and `HistoryCopier`
copies only the start snapshot and the log. The fix to try is to let `restore` write that snapshot too. It has no test.
