# new-ops-10: the old cluster cannot be retired after a restore in the new cluster's first epoch

State: fixed.

An independent model tester restored a new cluster before its first checkpoint, with the old one not yet retired. `upgrade retire` and
`cluster up` then exited with 1. The new cluster traded, and nothing was lost. Release 4cf8e2c has it too.

`Upgrade.retire` accepted the registry's confirmed generation only if one of its operators reported that it can shut down. They cannot
start, because their disks have the old history id. It now also accepts that generation if the directories on this machine show that the restore gave its
history to the announced cluster alone. Asking the new cluster would not do, because the runbook retires before it starts anything.

Cost: none. `UpgradeChecksTest.oldClusterIsReplacedOnlyByARestoreOfItsSuccessor` shows it.
