# Claims waited an epoch after the operators had returned a journal

State: fixed.

**Found by** a model tester, by reading.

**How it showed.** After the return, every request for a withdrawal proof got 503 until the next checkpoint.

**Cause.** The operators' copies lack the leaves, and each operator deleted its leaves at the registration.

**Fix.** An operator keeps the latest registered leaves, and posts them again when the registry reports that it lacks them.

**Cost.** One more file of leaves on each operator, and one more read in each round of 500 ms.

**Test.** `DepositRecoveryTest.restoresAClaimItsCheckpointAndAnUpgrade`.
