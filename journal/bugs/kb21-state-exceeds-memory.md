# kb21: The rules allow more state than memory, and accounts share global limits

State: open.

It follows from the limits in the trading rules.

**Symptom.** 2^28 open orders take 32 GiB, and nothing refuses an order when an operator's memory runs short. Also, 336 accounts with default limits
can take all 2^25 - 1 price levels, after which another account's order at a new price gets `LIMIT_EXCEEDED`.

**Cause.** The limits are constants of the rules. None depends on the memory of the operators, and none reserves a share for an account.

No fix has been tried yet.

**Test.** `GlobalLimitsTest.accountsWithDefaultLimitsLeavePriceLevelsForAnother`, an expected failure. It needs 9 GiB, so it runs only with
`-Dlucerna.fullSize=true`. The exhaustion of memory has no test.
