# new-registry-09: an accepted loss does not debit wallets for deposits whose receipts are gone

State: fixed.

It is the remainder of [new-registry-06](new-registry-06-accept-loss-mints-redeposit.md), found while fixing that. If the registry's backup was older
than the present cluster, or than about 8 MiB of receipts, the earliest lost deposits stayed credited, and their wallets had the money again.

**Cause.** No record of their owners was left. Keeping all receipts was tried first and limited, because a trader could fill the operators' log volumes with
deposits of one unit. The engine's deposited total for each account does not say which deposits came from a wallet.

**Fix.** Each operator also keeps the sum of each wallet's checkpointed deposits, authenticated by the registry (`WalletTotalStore`). It fetches the sums at its start,
after a gap in its receipts, and one rotation before it deletes a file of receipts. `--accept-loss` debits each wallet for the part of its sum that the ledger
lacks. The table `replaced_wallet_deposits` records that, so a second loss debits no wallet twice and forgets none.

The sums end at a checkpoint, because a later deposit that no receipt lists may not be credited, and its owner would then pay for nothing. The old deposits' numbers still
go to the insurance fund and are listed as `NOT restored`. [fourth-ops-02](fourth-ops-02-repeated-deposit-executes-twice.md) covers their request ids.

**Cost.** One route, one field in a deposit receipt, and one table, whose rows an earlier release cannot replay. About 40 bytes for each wallet on each operator,
which a new operator fetches at 500 wallets for each renewal of its receipt.

**Test.** `DepositRecoveryTest.debitsTheWalletForADepositFromBeforeThePresentCluster`, and the three tests after it.
