# operations-11: after a restore every operator raises the "false checkpoint" alarm

State: fixed.

An independent model tester restored a backup that spanned several epochs. All operators then reported a registered checkpoint that they had not reached.

A fast replay skips the snapshot of an epoch that ends while an earlier one is being saved, and the auditor learned only of the saved
ones. It now also gets the last epoch that the committed log has ended. Comparing positions would not do, because a false
checkpoint can state any position.

Cost: one more store in each cycle of the consensus thread. An operator still cannot judge an epoch whose snapshot it skipped.
`CheckpointAlarmTest.reportsNothingForAnEpochWhoseSnapshotItSkipped` shows it.
