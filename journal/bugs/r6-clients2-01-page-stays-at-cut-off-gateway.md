# The trading page stays at a gateway that reaches no operator

State: fixed.

**Found by** a model tester, in a browser.

**How it showed.** After its gateway restarted, the page moved to one that was cut off, and got -1008 for 15 of 15 orders while two gateways served.

**Cause.** It left a gateway only after an unknown outcome or `NO_MAJORITY`. A gateway without a session for the key refuses with another text.

**Fix.** It leaves after every refusal but those that concern the archives, and after a stream that does not open or falls silent.

**Cost.** An overloaded exchange makes the page change gateways.

**Test.** "leaves a gateway that refuses a call" in `trading-page.test.js`. The streams have none.
