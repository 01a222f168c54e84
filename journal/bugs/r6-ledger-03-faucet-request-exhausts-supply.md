# One unsigned funding took a faucet exchange's whole supply

State: open, for 32 requests.

**Found by** a model tester, on real processes.

**How it showed.** After one request for 2^59 units, nobody could fund a wallet again, not even the administrator.

**Cause.** Only the web API enforced `maxFaucetAmount`. With a faucet, `wallet --fund` never signed.

**Fix.** The registry enforces `maxFaucetAmount` for an owner key, and the web API's own check is deleted. An unsigned `POST fundings` creates at most 2^53 units, and the faucet stops at half of the supply. `wallet --fund` signs if the administrator's key is on its host.

**Cost.** `POST fundings` funds whole test populations, so its limit is far above `maxFaucetAmount`. 32 such requests still close the faucet, after which only the administrator can fund.

**Test.** `OwnerWalletTest.faucetLimitsEachRequestAndLeavesHalfOfTheSupplyToTheAdministrator`. `oneCallerCannotCloseTheFaucet` is an expected failure for the rest.
