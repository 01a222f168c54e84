# With a second tab open, a reload hides a pending request

State: open.

A model tester showed it in a browser, in 4 of 4 runs. The request executes or pauses in the other tab. A paused withdrawal there blocks **Revoke** in the reloaded one.

**Cause.** In `requests.js` only the holder of a request's lock shows its notice, and the other tab is ahead in the lock's queue. Each tab should list all stored requests. No fix has been tried.

**Test.** None. The browser tests have no marker for an expected failure.
