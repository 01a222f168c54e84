# An operator's default heap is too small for the engine's limit of accounts

State: open.

**Found by** a model, by calculation. No cluster of that size has run.

**How it would show.** From about 40 million accounts, an operator can run out of heap in a checkpoint, and exits.

**Cause.** A checkpoint's balances take 16 bytes an account on the heap. A slow registry call holds one copy, `RegistryPublisher` queues the next, and a save builds a third.
At 2^26 accounts that is 3 GiB, and the default heap has 2 GiB.

**Possible fix, not tried.** Drop the queued copy before a save, or derive the default from the limit. Two copies would still fill the heap.

**Test.** `BalanceMemoryTest.defaultHeapHoldsTheBalancesOfAllAccountsWhileTheRegistryIsSlow` is an expected failure. It measures the reachable balances of 256 accounts, extrapolates, and compares with three quarters of the systemd unit's `-Xmx`.
