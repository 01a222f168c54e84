# new-ops-07: `restore` drops the log that the source kept for a lagging archive

State: fixed.

An independent model tester restored an operator while the archive was five epochs behind. The history got a permanent hole,
although the source held every entry.

`restore` and `backup` copied only the entries after the oldest snapshot. They now copy the whole log, unless `--from-epoch` selects a start.

Cost: a backup can be as large as the log's `max_bytes` plus a snapshot. `RestoreTest.keepsTheLogBeforeTheSnapshot` shows it.
