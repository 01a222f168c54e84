# found-ops-05: a second accepted loss on the same backup leaves the registry stopped

State: fixed.

An independent model tester put the same backup of the registry back twice. The second `--accept-loss` exited with 0, and the registry still answered nothing
until the command was repeated.

The registry kept the receipt with the most entries, which was the saved one of the first loss, because an accepted loss shortens the journal. Accepting
that one did not void the operators' later receipts. Receipts are now ordered by their count of accepted losses first.

Cost: none. `DepositRecoveryTest.oneAcceptanceEndsASecondReturnToTheSameBackup` shows it.

The tester's script, rerun on the fix, no longer reproduces it: the second alarm has the later numbers, and one command ends it.
