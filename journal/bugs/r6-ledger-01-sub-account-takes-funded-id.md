# A stranger's sub-account took the id of a funded wallet

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The administrator funded the wallet of account 11, which the engine did not have yet. Another owner created a sub-account, which got id 11. That owner then withdrew the trader's deposit.

**Cause.** The registry, the administrator and the engine took ids from one range, and the engine credited whoever had the id.

**Fix.** Under rules version 6 the engine assigns ids only from 16,000,000 to 23,999,999. The administrator creates none there, and the registry funds none that has neither a wallet nor an ordinary account.
That does not protect a wallet whose id a sub-account took before the upgrade. So a deposit to any sub-account is withdrawn at once, and a claim pays it back to the wallet.
A restore skips lost ids in each range separately. A snapshot can now hold a created key before its creator, so the loader indexes created keys after the last key.

**Cost.** A sub-account takes no direct deposit. Owner keys have 4 million ids in place of 20 million. An exchange whose accounts already fill the range gets no more sub-accounts. The fault stays until the handoff to version 6.

**Test.** `IdRangeScenarioTest`, `OwnerWalletTest.noWalletIsFundedInTheRangeOfSubAccounts` and `KeyChangePublisherTest`.

**Rejected.** A range above 20,000,000 would have ended key creation for all owner keys after a return to version 5, which continues from the highest id.
