# `diff`, `replay --trace` and `backup` exit with 0 without having done their job

State: fixed.

A model tester saw `diff` succeed for two backups that share no position. It read from the code that `replay --trace` succeeds with an empty trace, and that `backup` of a damaged log only warns, and leaves no trace of that in the shorter backup.

**Fix.** All three exit with 1. `backup` still writes the intact part, with a record that `replay` and `restore` print. It scans the log again first, since a running operator's write could look like damage once.

**Cost.** A second scan after damage.

**Tests.** `DiffDamageTest.failsIfTheSidesShareNoPosition`, `BackupWriterTest.failsAndRecordsTheDamageOfItsSource` and `AdoptionRunbookTest`. The first tests the check, but not that `diff` calls it.
