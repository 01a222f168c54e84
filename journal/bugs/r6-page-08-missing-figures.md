# r6-page-08: funds and history omit what explains the balance

State: fixed.

**Found by** a model tester, in Chromium on real processes.

**How it showed.** A withdrawal was in no figure until the next checkpoint. The withdrawal limit was not shown. Fills pushed deposits out of the history without a mark, and a liquidation looked like a sale. A second tab showed old funds.

**Cause.** The page did not read or show these values, and refreshed only after its own requests.

**Fix.** It shows the pending and the withdrawable amount, and each fill's cause. Deposits and withdrawals have their own table, and a cut table says so. A tab refreshes after another tab's request, and when it becomes visible.

**Cost.** Two more history calls every 15 s.

**Test.** `trading-page.test.js`: "moves money once for a double click or a double Enter, and shows where it is" and "marks a liquidation and a cut history".
