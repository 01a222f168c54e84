# reports-13: after a restore during an upgrade, `cluster up` fails on the standby's disks

State: fixed.

A user reported it. `restore` handled one cluster, so a standby kept disks of the lost history. With empty directories
instead it never elected a leader, because none of its disks was intact.

The command now also requires later clusters to be stopped, and gives their operators on its host the empty, intact logs of a new
cluster. They then import the restored history. The manual says to retire a cluster on other hosts.

Cost: the standby loads its state again. `StandbyRestoreTest` shows it.
