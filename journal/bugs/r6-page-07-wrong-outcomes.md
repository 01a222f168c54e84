# r6-page-07: notices misstate outcomes

State: fixed.

**Found by** a model tester, in Chromium on real processes.

**How it showed.** A claim of nothing was a green "done". A cancel whose reply was lost was "Unknown order sent". A key's secret was lost after a reload, overwritten by the next, or kept after a revocation. Errors were bare result codes or integer units, and covered 60% of a phone's screen.

**Cause.** The page did not read the replies, and only the form's handler saw a secret.

**Fix.** A claim states what it paid. A cancel of a closed order reads that order. Each reply with a secret adds it to a list, until its key is revoked. Common result codes have explanations, the minimum amount is checked first, and notices take at most a quarter of the screen.

**Cost.** None.

**Test.** `trading-page.test.js`: "moves money once for a double click or a double Enter, and shows where it is", "cancels one order for a double click, and reports a cancel whose reply is lost", "shows each key's secret until it is revoked, and revokes one key for a double click" and "leaves most of a phone's screen free of errors".
