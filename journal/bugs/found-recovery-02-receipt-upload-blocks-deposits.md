# found-recovery-02: one timeout makes every operator upload all its deposit receipts

State: fixed.

The fix of [new-registry-06](new-registry-06-accept-loss-mints-redeposit.md) caused it. An independent model tester paused the registry for 32 s after some thousand
deposits. The next deposit was credited 9 to 15 s late.

Operators returned their receipts after any failed call, one request for each, on the thread that polls deposits. That had been one epoch's, and was now up to 8 MiB.
They now return them only when the registry says that it has lost entries. Its answer names its last deposit, so they skip the earlier ones. That also keeps the runbook
right, which waits until the returned number stops rising: it would have stayed 0 while old receipts were sent.

Cost: none. `DepositRecoveryTest.returnsReceiptsOnlyAfterALossAndSkipsThoseThatTheRegistryHas` shows it.
