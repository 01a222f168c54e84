# fourth-ops-01: a funding that is repeated after an accepted loss credits its deposit twice

State: fixed.

**Found by** an independent model tester, on real processes.

**Symptom.** A funding gives 300 to a wallet and deposits 500. Both copies of the registry lose it, and `registry --accept-loss` restores the deposit.
The repetition with the same request id restores the 300, and deposits 500 again. `lucerna wallet --fund` deposits nothing, and is not affected.

**Cause.** A deposit receipt had no request id for the deposit of a funding, so `Ledger.restoreDeposit` restored nothing by which `Ledger.fundAccounts` detects the repetition.

**Fix.** A receipt carries the request id, digest and last deposit number of each funding that created its entries, and operators keep those of checkpointed fundings
with the wallets' totals. `--accept-loss` restores them (`FundingTable`). The first repetition pays only the wallet amounts, and returns the first receipt.
A funding that is restored only in part is refused, because the registry cannot tell whether its other deposits are credited.

**Wrong guesses.** The first version put any number of fundings into a receipt, since operators have certificates. But `restore` presents receipts anonymously, within
64 KiB, so they are now split. It also listed the fundings without deposits, which share the last deposit number of the one before them, in each of that one's receipts.

**Cost.** One route, one field in a deposit receipt, and one table, whose rows an earlier release cannot replay. About 140 bytes on each operator for each funding,
without a limit: only the administrator can add one, unless the exchange has a faucet.

**Tests.** `DepositRecoveryTest.repeatedFundingDoesNotRepeatItsRestoredDeposit`, `repeatedCheckpointedFundingPaysOnlyItsWalletAmountsAfterEachLoss` and the two tests after it,
and `LedgerTest.everyReceiptFitsTheBodyOfAnAnonymousRequest`. [fourth-ops-02](fourth-ops-02-repeated-deposit-executes-twice.md) has the case without any receipt.
