# An owner's balance proof fails while the operators are down

State: fixed.

**Found by** CI, in one run of the acceptance case "a balance proof verifies with every operator stopped". Earlier runs had passed. That run's error text was not kept, so the cause comes from the code and from the new test.

**Cause.** `proof --balance` reads without receipts, but its lookup of the account of `--private-key` or `--public-key` still waited for them.
It got 503 if the operators stopped before their receipts covered the registry's last entry, and always after a restart of the registry.

**Fix.** That lookup is unconfirmed too. An old disk can only lack the owner, and the proof is still verified against the signatures of its epoch.

**Cost.** None.

**Test.** `RegistryServerTest.ownerProvesABalanceWhileNoOperatorHasAReceipt` runs the command against a registry that has no receipt. Without the fix it fails with that 503.
