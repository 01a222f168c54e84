# reports-14: `lucerna statement` prints a zero balance for an unknown account

State: fixed.

Found by an independent model tester, on real processes.

**How it shows.** With the administrator's key and a mistyped account id, the command printed an opening and a closing cash of 0, and exited
with 0.

**Cause.** `StatementCommand.findEarlierCash` takes an empty ledger without a gap for zero cash, and nothing checks that the account exists.

**Fix.** An archive cannot tell an unknown account from one without events. So the gateway first reads the account from the leader if a history
query names another than the session's, and passes on `UNKNOWN_ACCOUNT`. That covers `lucerna history` and the SDK too.

**Cost.** One more round trip to the leader for each page that an administrator reads of another account.

**Test.** `StatementSecretBackupTest.statementRefusesAnUnknownAccount`.
