# new-registry-09: an accepted loss does not debit wallets for deposits whose receipts are gone

State: open.

It is the remainder of [new-registry-06](new-registry-06-accept-loss-mints-redeposit.md), found while fixing that. If the registry's backup is older
than the present cluster, or than about 8 MiB of receipts, the earliest lost deposits are listed as `NOT restored`. They stay credited, and their
wallets have the money again.

No record of their owners is left. Keeping all receipts was tried first and limited, because a trader could fill the operators' log volumes with
deposits of one unit. The engine's deposited total for each account does not say which deposits came from a wallet. A backup after each upgrade
and a recent one otherwise avoid the case.

`DepositRecoveryTest.debitsTheWalletForADepositFromBeforeThePresentCluster` is the expected failure.
