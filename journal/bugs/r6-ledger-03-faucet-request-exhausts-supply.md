# One unsigned funding took a faucet exchange's whole supply

State: open for many small fundings.

**Found by** a model tester, on real processes.

**How it showed.** After one request for 2^59 units, nobody could fund a wallet again, not even the administrator.

**Cause.** Only the web API enforced `maxFaucetAmount`. With a faucet, `wallet --fund` never signed.

**Fix.** The registry enforces `maxFaucetAmount` for an owner key, and the web API's own check is deleted. An unsigned `POST fundings` creates at most 2^53 units, and the faucet stops at half of the supply. `wallet --fund` signs if the administrator's key is on its host.
`POST fundings` funds whole test populations, so its limit is far above `maxFaucetAmount`, and 32 such requests still closed the faucet. They now stop at a quarter of the supply. The second quarter is for fundings up to `maxFaucetAmount`.

**Open.** About 144,000 of those close it, and 100,000 keys close it to new owners. The supply is finite and the callers are anonymous, so one caller's requests are the same as those of many traders.
That is no proof that the faucet must close soon, as a model review showed: a global rate limit would make the supply last for any chosen time. It is not built.

**Cost.** Large unsigned fundings end at half of their earlier total.

**Tests.** `OwnerWalletTest.faucetLimitsEachRequestAndLeavesHalfOfTheSupplyToTheAdministrator` and `oneCallerCannotCloseTheFaucet`. `burstOfSmallFundingsLeavesTheFaucetOpen` is an expected failure; it sends only the last 500 fundings.
