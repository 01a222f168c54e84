# The error of a withdrawal list before a gap gives advice that cannot help

State: fixed.

**Found by** a model tester.

**How it showed.** A period that ended before the gap was -1127, with the advice to choose one outside of it.

**Cause.** A withdrawal's id is the total after it, so the list reads back from the present. It used the text of the other lists.

**Fix.** The error names `income`, which lists those withdrawals.

**Cost.** None. The call is still an error.

**Test.** `HistoryCallTest.namesAnotherCallForTheWithdrawalsBeforeAGap`.
