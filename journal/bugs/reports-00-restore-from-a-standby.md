# reports-00: `restore` from a standby operator reports success, and the exchange never resumes

State: fixed.

A user's report of [operations-02](operations-02-restore-from-a-standby.md), which has the cause, the fix and its cost.
`StandbyRestoreTest` shows it.
