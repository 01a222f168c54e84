# r6-operations-11: `restore` accepts a backup of an abandoned history

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A second restore within one epoch took a backup of the history that the first had abandoned. Five acknowledged orders were lost, and 150 abandoned ones were open again.

**Cause.** A source from before the last restore was refused only if it lacked the latest checkpoint. Its log time could also pass for that of the present history.

**Fix.** Every such source is refused unless `--history-id` chooses it: a higher id starts another history, which still needs the latest checkpoint. Any other id is refused, [the present one too](r6-ops-09-restore-keeps-history-id.md).
A backup records its history id. That decides wherever it is known, and the log time only for an archive or a backup of an earlier release.

**Cost.** A second restore from the same backup needs `--history-id`; the refusal names the value.

**Tests.** `RestoreTest.refusesAnAbandonedHistory` and `refusesABackupOfAnAbandonedHistory`. The first replaces a test of which three rows expected the acceptance.
