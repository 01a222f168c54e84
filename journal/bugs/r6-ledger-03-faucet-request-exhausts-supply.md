# One unsigned funding took a faucet exchange's whole supply

State: open for the faucet's 100,000 owners. It is fixed for its supply.

**Found by** a model tester, on real processes.

**How it showed.** After one request for 2^59 units, nobody could fund a wallet again, not even the administrator.

**Cause.** Only the web API enforced `maxFaucetAmount`. With a faucet, `wallet --fund` never signed.

**Fix.** The registry enforces `maxFaucetAmount` for an owner key, and the web API's own check is deleted. An unsigned `POST fundings` creates at most 2^53 units, and the faucet stops at half of the supply. `wallet --fund` signs if the administrator's key is on its host.
`POST fundings` funds whole test populations, so its limit is far above `maxFaucetAmount`, and 32 such requests still closed the faucet. They now stop at a quarter of the supply. The second quarter is for fundings up to `maxFaucetAmount`.
About 144,000 of those then closed it. They now share a token bucket, in the leader's memory, at whose rate the second quarter lasts nine years. A funding may take half of the bucket's content, so a burst of large ones leaves enough for smaller ones.

**Open.** 100,000 keys close the faucet to new owners. A rate at which those last nine years would admit one owner in 47 minutes, also without an attack, so there is none.
The callers are anonymous, so one caller's requests are the same as those of many traders, and it can keep the bucket low for as long as it sends.

**Cost.** Large unsigned fundings end at half of their earlier total. Once a quarter of the supply exists, the faucet creates 500 of the quote asset a second, after a burst of 99 million.

**Tests.** `FaucetRateLimiterTest`, and `OwnerWalletTest.faucetLimitsEachRequestAndLeavesHalfOfTheSupplyToTheAdministrator`, `oneCallerCannotCloseTheFaucet`, `burstOfSmallFundingsLeavesTheFaucetOpen` and `rateLimitCountsNoRepetitionAndNoSignedFunding`.
`burstOfNewKeysLeavesTheFaucetOpenToNewOwners` is an expected failure; it sends only the last 500 fundings.
