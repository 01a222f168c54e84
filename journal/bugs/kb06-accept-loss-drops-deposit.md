# kb06: An accepted loss never credits a confirmed deposit

State: fixed.

**Found by** the project's own list of limits, and shown on real processes by an independent model tester.

**Symptom.** After `registry --accept-loss`, a confirmed deposit of 5,000,000 units was in the vault, and its trader was never credited.

**Cause.** A receipt held only the number and the sum of the deposits. The registry filled the lost numbers with deposits to the insurance fund.

**Fix.** Every operator keeps the deposits after the latest registered checkpoint, in `DepositReceipt`s that the registry has authenticated.
Any restore starts at or after that checkpoint, so the earlier ones are credited for good. A registry that has lost entries gets the
receipts back, and `--accept-loss` restores each deposit with its account and request id, and debits its wallet. It prints each one, and
the numbers and the exact sum of those that it could not restore. One operator is enough, and none can forge a deposit.

A receipt that an accepted loss has voided now still stops the registry if it has a later deposit number, because its operator may have been down.

Keeping the whole journal on the operators would restore claims and wallets too. It was not built: the journal grows without limit, and
each new cluster would have to copy it. Lost fundings of wallets and lost claims are therefore not listed one by one. Claims can be repeated.

**Cost.** Two new routes, which a released registry answers with 404. About 80 bytes on each operator for each deposit since the last
checkpoint, and one synced append for each page.

**Test.** `DepositRecoveryTest`.
