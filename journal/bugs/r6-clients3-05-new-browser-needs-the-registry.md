# Without the registry, an owner in a new browser cannot see or cancel its orders

State: fixed.

**Found by** a model tester.

**How it showed.** The page showed no account, although the same key's REST cancel succeeded.

**Cause.** Only the registry finds an account by its public key.

**Fix.** The page then asks for the account's number, and the exchange checks the key against it. The tester's script enters none, so it still fails.

**Cost.** The owner must know that number, which the page shows above the wallet. Withdrawals in that browser still wait for the registry.

**Test.** "opens an account by its number in a new browser while the registry is down" in `trading-page.test.js`.
