# r6-user-05: a liquidation penalty has two names

State: fixed.

**Found by** a model tester, with CCXT on real processes.

**How it showed.** Books that took fees from the trades and the rest from the income were short by each penalty.

**Cause.** The penalty was the fill's `commission`, but `INSURANCE_CLEAR` in the income.

**Fix.** It is a `COMMISSION` row, whose `info` is `LIQUIDATION_PENALTY`. A program that reads only trades still sees its whole cost.

**Cost.** A filter for `INSURANCE_CLEAR` no longer returns penalties.

**Test.** `Bots.checkLiquidationPenalty`.
