# third-client-02: the move to a new exchange liquidates hedged accounts

State: fixed.

Found by an independent model tester, in a new runbook that was never released.

**How it showed.** An account with 220 was long in one market and short in another, both with a false mark. After the runbook had settled both at the true price, it had 20.

**Cause.** The first settlement took its loss while the second market was still live, so the account was liquidated there at the false mark.

**Fix.** The runbook halts all markets first.

**Cost.** None.

**Test.** `MigrationRunbookTest.hedgedTraderIsNotLiquidatedBetweenTwoSettlements`.
