# review-03: Calls to the registry and its mirror can block forever

State: fixed.

**Found by** a model reviewer, with a mock server. It is the same bug as [ledger-07](ledger-07-reply-without-timeout.md), which has
the cause, the fix and the cost.

**Test.** `StalledResponseTest`.
