# new-history-02: a statement without a balance exits with 0

State: fixed.

An independent model tester saw it once.

**How it showed.** With `retention_days` set, the statement of an account without a ledger row printed only the header, and exited with 0.

**Cause.** The opening cash comes from the last row before the period. If a gap hid that row, the command omitted the balances, but named only the
gaps within the period.

**Fix.** It names the gaps after the last known row too, and so exits with 6.

**Cost.** None.

**Test.** `StatementSecretBackupTest.statementNamesTheGapThatHidesItsOpeningCash`.
