# An open page never learns of added gateways

State: fixed.

**Found by** a model tester.

**How it showed.** After two were added and the first two removed, it stayed at "no gateway answers".

**Cause.** It read the list only at its start.

**Fix.** It reads the list each minute.

**Cost.** Two anonymous calls a minute for each page. A replacement of all gateways within one minute still needs another URL.

**Test.** "learns of the gateways that are added while it is open" in `trading-page.test.js`.
