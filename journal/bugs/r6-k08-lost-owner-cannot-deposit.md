# An owner whose first funding was lost could never deposit again

State: open, for an owner that no log has.

**Found by** an earlier model review, and shown on real processes by a model tester.

**How it showed.** After `--accept-loss`, a new funding of the key opened another account, and a deposit to the first got 404.

**Cause.** The command skipped the lost ids instead of restoring their keys. By reading, it skipped none after a divergence, and two estimates of 50,000 closed the faucet.

**Fix.** [Deposits from the log](r6-k07-deposit-repeats-after-accept-loss.md) restore their owner keys, so new ids follow the last account that the engine has opened. A diverged receipt no longer counts as exact. The faucet counts owners, not ids.

**Cost.** Owners whose deposits no log has still rely on the estimate.

**Test.** `OwnerWalletTest.anOwnerThatTheLogRestoresDepositsToItsAccountAgain`, `anAcceptedLossReusesNoAccountId` and `skippedIdsDoNotCloseTheFaucet`. `anOwnerThatNoLogHasKeepsItsAccount` and `aNewOwnerGetsNoAccountOfManyThatNoLogHas` are expected failures for the rest.
