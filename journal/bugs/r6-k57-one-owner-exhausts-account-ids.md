# One funded owner can use up the account ids

State: refuted.

**Found by** a model's review, and never run.

**The claim.** An owner opens an account, withdraws and claims its money, and opens the next with it. After 20 million rounds no new owner key gets an account.

**Why it is wrong.** Money cannot reach a second owner key. A claim pays only the account's own wallet, a deposit credits only that account, and no request moves money between wallets.
The registry assigns an id only in a funding, which needs the administrator's signature or the faucet. The faucet admits 100,000 owners, and their 16 sub-accounts each are 1.6 million of 4 million ids.

A settlement layer with transfers between wallets would need an opening fee. The ids of created keys are [another matter](r6-sessions-revoked-keys-use-up-the-quota.md).

**Test.** `OwnerWalletTest.aFundedOwnerGetsNoSecondAccountIdWithItsMoney`, which passes without a change of the product.
