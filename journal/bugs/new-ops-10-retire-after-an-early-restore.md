# new-ops-10: the old cluster cannot be retired after a restore in the new cluster's first epoch

State: open.

An independent model tester restored a new cluster before its first checkpoint, with the old one not yet retired. `upgrade retire` and
`cluster up` then exit with 1. The new cluster trades, nothing is lost, and `retire` works after the next checkpoint. Release 4cf8e2c has it too.

`Upgrade.retire` accepts the registry's confirmed generation only if one of its operators reports that it can shut down. They cannot
start, because their disks have the old history id, and a restore resets only later generations. It has no test.
