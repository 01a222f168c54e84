# lead-no-steps-to-move-balances: two runbooks end in a step that has no commands

State: fixed.

**Found by** a model's review of the manual.

**Symptom.** After a false checkpoint or a leak of the administrator's files, the manual said only to move the balances to a new exchange.

**Cause.** No such procedure had been written or run.

**Fix.** A runbook section settles the markets, exports each account and funds it in a new exchange, with existing commands.

**Cost.** None. Positions are closed, traders get new keys, and the export takes one command for each account.

**Test.** `MigrationRunbookTest` runs the section's commands.
