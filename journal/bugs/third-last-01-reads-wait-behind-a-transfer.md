# third-last-01: the registry's reads wait behind a transfer

State: fixed.

**Found by** an independent model tester, on real processes. It came with the fix of [third-registry-01](third-registry-01-burst-blocks-receipts.md).

**Symptom.** While a transfer waited for the operators' receipts, reads from the same address waited too, for up to 15 s.

**Cause.** A transfer waits for the operators in its source's queue, and only operators had a second queue for reads.

**Fix.** Every source has that queue.

**Cost.** Two executing requests for each source in place of one.

**Test.** `RegistryServerTest.transferThatWaitsForReceiptsDelaysNoReadFromItsAddress`. With two of three real operators paused, a read took 1.73 s before and 0.01 s after.
