# With a second tab open, a reload hides a pending request

State: fixed.

A model tester showed it in a browser, in 4 of 4 runs. The request executes or pauses in the other tab. A paused withdrawal there blocks **Revoke** in the reloaded one.

**Cause.** In `requests.js` only the holder of a request's lock showed its notice, and the other tab was ahead in the lock's queue.

**Fix.** Every tab shows each stored request. **Send again** and **Discard** change the stored request, which the sending tab follows. The outcome of a request that was unknown goes to all tabs.

**Cost.** Other tabs briefly show each request as pending.

**Test.** "shows a paused withdrawal in each tab" in `trading-page.test.js`.
