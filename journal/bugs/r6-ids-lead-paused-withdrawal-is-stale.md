# "Send again" cannot execute a paused withdrawal

State: fixed.

A model tester saw `STALE_NONCE` on the trading page. There is no reproduction script.

**Cause.** The page pauses a request after 60 s and repeated it unchanged, and a nonce expires after 60 s.

**Fix.** After **Send again**, the page signs the request with a new nonce, but only if the old one provably never executes. `STALE_NONCE` alone is no proof, because the request may have executed before a later one from another device.
The engine stores only the rejection of a request that has not executed, and marks its repeat. The web API passes that on, so the page repeats the request once to see it.

**Cost.** Under rules version 5, or after another owner request, the request still fails and must be entered again.

**Test.** "shows a paused withdrawal in each tab, and executes it once if the user sends it again" in `trading-page.test.js`.
