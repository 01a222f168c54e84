# fourth-ops-01: a funding that is repeated after an accepted loss credits its deposit twice

State: open.

**Found by** an independent model tester, on real processes.

**Symptom.** A funding gives 300 to a wallet and deposits 500. Both copies of the registry lose it, and `registry --accept-loss` restores the deposit.
The repetition with the same request id restores the 300, and deposits 500 again. `lucerna wallet --fund` deposits nothing, and is not affected.

**Cause.** A deposit receipt has no request id for the deposit of a funding, so `Ledger.restoreDeposit` restores nothing by which `Ledger.fundAccounts` detects the repetition.

**Fix.** None was attempted, for lack of time. One looks possible: receipts carry the funding's request id, and a repetition applies only the wallet amounts and the
deposits that were not restored. Operators would also have to keep those ids after a checkpoint, when they drop a funding's receipts. The runbook says to repeat with `depositAmount` 0.

**Tests.** The expected failure `DepositRecoveryTest.repeatedFundingDoesNotRepeatItsRestoredDeposit`.
