# A runaway program's reads blocked its own revocation and kill switch

State: fixed.

**Found by** a model tester.

**How it showed.** While a sub-account's key polled, 43 of 48 web revocations and 6 of 16 commands were refused.

**Cause.** Each path read first, on the budget and in the queue that the owner shares with its programs.

**Fix.** `api-key revoke` and `risk set-state` with an account id read nothing, and the web API reads a public key once. The remaining reads have a budget of their own
(`ControlBudget`), pass the owner's queue, and have reserved room at the leader.

More of the same kind: a `risk` key could spend the budget of its own revocation, a program's subscribes could pause the owner's new connection,
and the reply to a REST cancel waited for the owner's reads for seconds. Keys with `manage` and with `risk` now each have their budgets, and that reply waits 900 ms.

The same budget admitted 256 changes of an owner's trading state in one frame, which took the engine up to 652 ms. Such a change now costs 10 tokens, and a frame holds 8.

**Cost.** A cancel's reply lacks the order's terms if their read takes over 900 ms.

**Tests.** `ControlBudgetTest`, `OwnerBudgetTest.aCancelIsAnsweredWhileTheReadsOfItsOwnerWait`.
