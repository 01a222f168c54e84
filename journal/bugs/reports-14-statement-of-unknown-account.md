# reports-14: `lucerna statement` prints a zero balance for an unknown account

State: open.

Found by an independent model tester, on real processes.

**How it shows.** With the administrator's key and a mistyped account id, the command printed an opening and a closing cash of 0, and exited
with 0.

**Cause.** `StatementCommand.findEarlierCash` takes an empty ledger without a gap for zero cash, and nothing checks that the account exists.

**Fix.** No fix has been tried yet.

**Test.** `StatementSecretBackupTest.statementRefusesAnUnknownAccount` is an expected failure.
