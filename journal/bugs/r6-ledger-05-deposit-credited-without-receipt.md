# A deposit was credited although no operator had stored its receipt

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With unwritable copies of the journal, a deposit got 503 but was credited. After a rollback of the registry, its repetition was credited again.

**Cause.** The registry waited for receipts only before it answered a transfer. It showed the same entries to the leader, and to every reader, at once.

**Fix.** `ConfirmingRoutes` applies one rule: nothing is appended until receipts confirm the journal, and no response or refusal leaves until a majority's receipts cover what it shows.
An operator polls deposits and clusters on the thread that renews its receipt, so those two routes return the covered part instead of waiting.
Only transfers need an announced cluster's receipts too. Otherwise a failed new cluster would hide its own announcement, and nobody could abort it.

**Cost.** A read, a checkpoint or a credit can wait for two renewals: by their intervals, about 50 ms under load and up to 225 ms when idle. That was not measured. Operators renew every 25 ms while an upgrade is announced.
If a majority stores no receipts, no checkpoint is registered, and reads that depend on an uncovered entry get 503. Tools that must work without operators ask for `?unconfirmed` reads.

**Test.** `ReceiptQuorumTest.leaderGetsADepositOnlyOnceAMajorityHasItsReceipt`, and the tests after it.

The tester's script read the uncovered deposit from `GET status`, which is now refused. An adapted copy reads it with `?unconfirmed`, and has the same check.
