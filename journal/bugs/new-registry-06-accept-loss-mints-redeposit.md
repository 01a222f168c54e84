# new-registry-06: accepting a loss creates money for a claim or funding that was deposited

State: fixed.

An independent model tester claimed 400, deposited them, and put both copies of the registry back. After `--accept-loss` the deposit was
restored, the claim paid again, and the trader had both. 4cf8e2c has the fault too.

A restored deposit debited its wallet as far as the old balance allowed, and the remainder was minted. That remainder is now a debt of the
wallet, which the report prints and the next claims and fundings settle first.

A lost deposit that a checkpoint covered created money too: the operators had dropped its receipt, so its wallet was never debited. They now
keep the covered receipts that include a wallet's deposit. Anyone with a wallet can add to those files, which share the log's volume, so they
are limited to two of about 4 MiB. What is older, or from before the present cluster, stays `NOT restored`: that is
[new-registry-09](new-registry-09-old-deposits-not-debited.md).

Cost: a table `wallet_debts`, whose rows an earlier release cannot replay. A trader pays the debt from later claims if the administrator does
not repeat the lost funding. Up to about 8 MiB on each operator.

`DepositRecoveryTest` shows it, in `repeatedFundingOfARestoredDepositCreatesNoMoney` and the three tests after it.
