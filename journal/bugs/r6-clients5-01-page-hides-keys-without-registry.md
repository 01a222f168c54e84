# Without the registry, the page shows an empty list of keys, or no account at all

State: fixed.

**Found by** a model tester of [the form for an account's number](r6-clients3-05-new-browser-needs-the-registry.md), in Chromium.

**How it showed.** A new browser that opened an account by its number showed no trading key although one existed, and its buttons for keys, withdrawals and claims did nothing.
A browser that had seen the wallet before its first deposit showed neither the account nor that form.

**Cause.** Those parts start only with the exchange's id, which the page gets from the registry, but they were shown with the account. The form followed only the first of the page's two reads of the registry.

**Fix.** The list is marked "Not current" until it has been loaded, and a form stays disabled until it has its handler. Both reads show the form when they fail.

**Cost.** None. A browser that has never reached the registry still cannot revoke a key while the registry is down.

**Tests.** The last two of `trading-page.test.js`.
