# An owner whose first funding was lost could never deposit again

State: fixed.

**Found by** an earlier model review, and shown on real processes by a model tester.

**How it showed.** After `--accept-loss`, a new funding of the key opened another account, and a deposit to the first got 404.

**Cause.** The command skipped the lost ids instead of restoring their keys. By reading, it skipped none after a divergence, and two estimates of 50,000 closed the faucet.

**Fix.** [Deposits from the log](r6-k07-deposit-repeats-after-accept-loss.md) restore their owner keys, so new ids follow the last account that the engine has opened. A diverged receipt no longer counts as exact. The faucet counts owners, not ids.

To give up deposits, the command now reads every owner from the exchange's state and the entries after it. The registry refuses while the running leader has credited more than those sources show. [Without a leader](r6-registry2-03-stale-state-orphans-owner.md), they must reach `--deposit-cursor`.
The estimate remains only for owners that never deposited, and so have no account.

**Cost.** Giving up deposits needs a backup, an archive or an operator's files on the registry's host, and the memory to load that state.

**Test.** `OwnerWalletTest.anOwnerThatTheLogRestoresDepositsToItsAccountAgain`, `anAcceptedLossReusesNoAccountId` and `skippedIdsDoNotCloseTheFaucet`. `anOwnerThatNoLogHasKeepsItsAccount` and `aNewOwnerGetsNoAccountOfManyThatNoLogHas` now pass the owners of a state, which `LostDepositsTest` reads.
