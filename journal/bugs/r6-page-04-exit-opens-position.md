# r6-page-04: a default take-profit opens a position

State: fixed.

**Found by** a model tester, in Chromium on real processes.

**How it showed.** After Close, a take-profit with the default boxes stayed, and opened a short.

**Cause.** The form placed a plain stop, and the table did not show that.

**Fix.** A stop or take-profit is `GTE_GTC` by default, so it only reduces and ends with its position. The table shows each order's effect.

**Cost.** A stop that opens a position needs one more click.

**Test.** `trading-page.test.js`: "closes one position for a double click, and its default exits end with it".
