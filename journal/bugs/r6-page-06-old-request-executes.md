# r6-page-06: a stored request executes much later

State: fixed.

**Found by** a model tester in Chromium, and a model that read the code.

**How it showed.** A market order executed when the page was opened 7 minutes later, and a deposit after a day. Neither could be discarded.

**Cause.** Only orders had a deadline, of 9 minutes.

**Fix.** Every request is repeated for 60 s. Then the page asks, and sends the same id if the user agrees. A request with an unknown outcome can be discarded at any time.

**Cost.** After an outage of over 60 s, each pending request needs a click.

**Test.** `trading-page.test.js`: "asks before it sends an old request".
