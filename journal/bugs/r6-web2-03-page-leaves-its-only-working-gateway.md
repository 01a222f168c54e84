# While the registry is down, the page leaves its only working gateway

State: fixed.

**Found by** a model tester, in a browser. It was a regression of the fix for `r6-clients2-01-page-stays-at-cut-off-gateway`.

**How it showed.** With the registry killed and the other gateway paused, each order took 4.6 s.

**Cause.** The refused read of the wallet made the page move to the next gateway, whatever its state.

**Fix.** After any failure the page moves only to a gateway whose `/sapi/v1/system/status` is normal. A refusal that names the registry starts no move.

**Cost.** One public call to each other gateway before a move.

**Test.** "stays at a refusing gateway if no other reaches the operators" in `trading-page.test.js`.
