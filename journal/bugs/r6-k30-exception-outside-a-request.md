# An engine exception outside a request stops trading until a new build

State: open.

It was a documented limit, which a review by a model listed as a bug. No input that causes one is known.

**Cause.** [`reject-input`](../fatal-inputs.md) expires a batch's requests, those of other traders too. Logins, deposits and sliced work such as liquidations still execute.

**Why emptying the batch is no fix.** The gateways resend an unanswered login, the leader logs an uncredited deposit again, and sliced work runs in every batch, an empty one too. So the next batch would fail in the same way. This is by reading.

**What a fix needs.** No fix was built. The operators must agree to quarantine one input, account or market.

**Test.** `OpenClusterBugTest.tradingResumesAfterAnExceptionOutsideARequest`, an expected failure.
