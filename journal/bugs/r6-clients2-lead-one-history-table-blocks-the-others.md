# One failed history table of the page hides the other two

State: fixed.

**Found by** a model tester.

**How it showed.** With -1127 for the fills, the page showed no deposits, withdrawals or income.

**Cause.** The first error ended the load.

**Fix.** Each table loads whatever the others do. The history is still marked as stale.

**Cost.** None.

**Test.** "shows the transfers and the income while the fills cannot be read" in `trading-page.test.js`.
