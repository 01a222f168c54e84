# "Send again" cannot execute a paused withdrawal

State: open.

A model tester saw `STALE_NONCE` on the trading page. There is no reproduction script.

**Cause.** From reading the code: the page pauses a request after 60 s and repeats it unchanged, and a nonce expires after 60 s. A withdrawal that had not executed is therefore rejected, and moves nothing. No fix has been tried.

**Test.** None. The browser tests have no marker for an expected failure.
