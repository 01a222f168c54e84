# new-registry-06: accepting a loss creates money for a claim or funding that was deposited

State: open.

An independent model tester claimed 400, deposited them, and put both copies of the registry back. After `--accept-loss` the deposit was
restored, the claim paid again, and the trader had both. 4cf8e2c has the fault too.

A restored deposit debits its wallet as far as the old balance allows, and the remainder is minted. No debt is recorded, so the repeated
claim or funding pays in full. The fix to try is a wallet debt that later payments settle first, which changes the database's format. No
fix has been tried yet.

`DepositRecoveryTest.repeatedFundingOfARestoredDepositCreatesNoMoney` is the expected failure.
